# A bank that had left never fetched a damaged result again

- **Found by** a model as tester, on real processes.
- **How it showed.** One byte of a leaver's result was changed. `result` and `status` said for ever that it was being fetched again.
- **Cause.** A leaver ended its links for good when it had caught up, which at a start is before anything is read. And the scrub waited for a log, which a leaver does not run.
- **Fix.** It keeps its links, and scrubs as a member does.
- **What lost.** To dial again only when something is missing. That adds a state, and a member with the only copy may come up at any time.
- **Tests.** `a_leaver_finds_a_damaged_result_and_fetches_it_again`.
- **Cost.** Until it is stopped, a leaver has an idle link to each member of its last roster, and dials those that are gone.
