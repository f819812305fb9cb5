# A backup's token saw the status of a bank that had left

- **Found by** a model that read the manual's limits and the journal.
- **How it showed.** After a restart, a revoked token in a restored `tokens.json` got the status and the metrics for good.
- **Cause.** A token gets those until the node has caught up, which a leaver never does.
- **Fix.** A leaver refuses every token that no ledger has confirmed.
- **Tests.** `test_a_leavers_tokens_end_with_its_process_and_its_owner_reads_on`.
- **Cost.** Only the owner can monitor a leaver that has restarted.
