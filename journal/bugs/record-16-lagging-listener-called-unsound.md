# A filer exited 6 because one honest member had yet to follow a change of roster

**Found by** a model acting as a tester, in a random record.

**Cause.** A listener whose rosters lacked the pinned one was called untrusted, and that outranked the others' "no night yet".

**Fix.** One whose newest roster is an ancestor of the pinned one is unavailable. One that the filer cannot place gives exit 6 only if no other listener says more. Both messages name the listener.

**Test.** `a_listener_that_has_yet_to_follow_a_change_of_roster_is_not_called_a_liar`.

**Cost.** None.
