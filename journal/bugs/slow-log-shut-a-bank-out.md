# A member with a slow log was shut out while the log was busy, and called itself caught up

**Found by** a model acting as a tester, among 16 real processes, after a night among 256 had shown it.

**How it showed.** One log's thread had a third of the time that it needed, while other banks kept voting. After 45 s and 781 rounds its bank's book was not accepted. It said `caught-up` while 298 rounds behind, and its peers showed it as `up, lag 0 ms`.

**Cause.** It read one queue in order, so its peers' newest rounds and snapshots were as stale as their blocks. Once it noticed, it asked them to put off the snapshots that would have let it skip. Its votes went into blocks that were too old to be ordered, and then into ten parcels that only its own late view could free.

**Fix.** A turn checks two rounds' worth of blocks, and the rest wait apart from all other messages. A member that is overworked lets the snapshots come, and skips to each. A laggard's votes go straight as parcels, which it forgets once t+1 peers say that they are ordered.
It counts as behind until it has drawn level, and its peers show how many rounds that is. [The options and figures](../log-slow-members.md) have their own entry.

**Tests.** `crates/log/src/tests/overwork.rs`, `a_log_lags_once_it_has_been_far_behind_for_a_while_although_it_moves` and `a_peer_whose_log_is_far_behind_is_not_shown_as_level`.

**Cost.** The log has one more message, which needs release 8. Unread blocks can take 64 MiB, but only at a member that is behind.
