# A slow engine worked on lots that had long ended, and then held the night at step 0

**Found by** a model acting as a tester, on real processes.

**How it showed.** One of four engines had 0.12 of a core, and another member died at the cut-off. The slow one saw the full stock 20 to 32 s late, and used 15 s of a core where a member that had been dead needed 6.

**Cause.** The driver took inputs in for 50 ms, and a turn then took up to 20 s. So the engine's ledger fell ever further behind its log, and it dealt, answered and checked for lots that the others had decided.

**Fix.** The engine takes in all that waits before each turn, and every turn is bounded. A member that has missed lots leaves new ones to the others. [The entry](../work-that-still-counts.md) has the rest.

**Test.** `a_backlog_has_all_that_waited_and_nothing_that_came_while_it_was_handled` and `a_member_that_is_behind_leaves_new_lots_to_the_others_unless_they_need_it`.

**Cost.** Lots that need a member that is behind, although the other members' links are up, wait a second and two trips through the log for it.
