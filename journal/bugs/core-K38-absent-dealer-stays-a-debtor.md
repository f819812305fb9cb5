# An honest bank that was down during an audit stayed a debtor until the roster changed

- **Found by** reading, by a model.
- **How it showed.** Every status page named it, and kings that could not decode left its answers out first.
- **Cause.** A debt could be paid only while its lot was in the ledger, and never ended otherwise.
- **Fix.** A dealer's debts lapse once 8 sessions have been sealed since it last came to owe. They were first dated by the oldest, and a model acting as a tester saw that a fresh one could then lapse at the next seal.
- **Test.** `a_dealer_that_was_down_during_an_audit_is_no_debtor_eight_sessions_later` and `a_fresh_debt_does_not_lapse_with_an_old_one`.
- **Considered and dropped.** Taking a late seed. Nobody has the header any more to test it, and a liar would pay once no king can audit.
- **Cost.** Each burnt lot renews the old debts of its dealers, even of those that pay for it. A liar that kept a seed back is trusted again after 8 sessions. Its next kept seed is exposed as the first was.
