# After 1,024 later endings, an old job revived a cleared order

- **Found by** a model that read the manual's limits and the journal.
- **How it showed.** A rerun of `schedule set` passed for new once the bank had made and revoked that many tokens.
- **Cause.** The ledger kept only a bank's last 1,024 idle decisions.
- **Fix.** The ending of an order or a token that has stood is kept for good. To bound a liar's row, new names are refused instead. Withdrawn approvals of nights that never opened are still trimmed, as nights' names have no end.
- **Tests.** `what_has_stood_stays_ended_and_only_new_names_run_out`.
- **Cost.** A bank has 4,096 names for tokens, and as many for orders. Endings that 0.4.0 has dropped do not come back.
