# A node that once asked in vain for a member's terms never got them

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank asked for the terms of one that had lost its disk. That bank approved them again, and `terms` still said "try again" for good.
- **Cause.** A node dropped a request for a proposal that it lacked, in silence, and the asker asks each peer once.
- **Fix.** The request waits, like those for results.
- **Test.** `terms_that_their_approver_had_lost_come_once_it_has_them_again`.
- **Cost.** One look in the store for each waiting request on a turn.
