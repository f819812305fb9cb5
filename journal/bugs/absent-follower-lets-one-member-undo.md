# A follower that missed a cancelled night let one member undo its regrouping

- **Found by** a model acting as a tester of [an earlier fix](rosters-12-cancelled-night-resets-the-baseline.md), on real processes.
- **How it showed.** One follower was down while a regrouped night opened and was cancelled. It then took the old grouping on the followed member's word. That made t+1, so all the others followed.
- **Cause.** A node knew only the groupings that it had approved on its present disk.
- **Fix.** The log lists the nights that opened and ended. If the newest of those since last night has a grouping that the node does not know, it waits for t+1 banks. So it does for an abandoned night.
- **A second fix.** A new roster has the names of earlier cancelled sessions only as tags, so a node that never saw them end could not list them. Now any such tag that it cannot name, from last night's roster on, counts as a night with an unknown grouping. An abandoned night counts under any roster.
- **Wrong guesses.** Trying each name that the timetable gives misses a night of an earlier timetable.
- **Tests.** `a_follower_that_missed_a_cancelled_night_waits_for_backing`. `a_follower_that_missed_a_cancelled_night_and_a_change_of_roster_waits_too`.
- **Cost.** Such a follower also waits if the cancelled night had the usual groups, until one of the others has followed, or t of them in a larger consortium. After a missed change of roster it waits for one night even if the session that it missed was no night. No node knows the groupings from before 0.3.0, so if the last night before the upgrade was cancelled, the next needs t+1 banks or falls back.
