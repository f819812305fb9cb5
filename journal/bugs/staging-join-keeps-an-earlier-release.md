# A newcomer whose card was older than a staged upgrade joined on the old release

**Found by** a model acting as a tester, on real processes. `join` exited 0, and the new member never got a link.

**Cause.** `join` took the roster's release only if that was an earlier one.

**Fix.** It takes a later one too, or exits 7. The newest binary runs a folder's first `join`, so this also holds for a folder that 0.4.0 made.

**Test.** `test_a_newcomer_whose_card_is_from_the_last_release_joins_on_this_one`.

**Cost.** None.
