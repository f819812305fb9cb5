# A disk that was lost just after a discard took the unconfirmed breaches with it

- **Found by** a model acting as tester, once under load. A test then showed it.
- **How it showed.** With `keep_results`, the oldest kept night's report had no `unconfirmed` rows, although `recover` had exited 0.
- **Cause.** The node noted those breaches at the sweep after the discard of the night before, up to five seconds later.
- **Fix.** It notes them before the discard, and waits up to two seconds for a quorum to store the note. It waits no longer, since a bank whose records are full needs its discards.
- **Test.** `test_a_breach_stays_unconfirmed_if_the_disk_is_lost_right_after_the_discard`.
- **What is left.** If all other members discard that night earlier than this bank does, only this bank's disk has it until then.
