# An honest bank that was down during an audit stayed a debtor until the roster changed

- **Found by** reading, by a model.
- **How it showed.** Every status page named it, and kings that could not decode left its answers out first.
- **Cause.** A debt could be paid only while its lot was in the ledger, and never ended otherwise.
- **Fix.** A dealer's debts lapse once 8 sessions have been sealed since it came to owe.
- **Test.** `a_dealer_that_was_down_during_an_audit_is_no_debtor_eight_sessions_later`.
- **Considered and dropped.** Taking a late seed. Nobody has the header any more to test it, and a liar would pay once no king can audit.
- **Cost.** A liar that kept a seed back is trusted again after 8 sessions. Its next kept seed is exposed as the first was.
