# Five smaller faults of rosters and timetables

A model acting as a tester found all five, on real processes. Four are fixed.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A bank that missed two changes had lost its approvals | The roster that it only passed through saved its empty list over them | An engine that never took the words over leaves them as they are: see [rosters/11](rosters-11-late-renewal-overrides-newer-word.md) | Since undone, as [a backup looks the same](words-backup-revives-word-across-rosters.md) |
| The old roster handed over to one whose newcomers had stopped | A member voted for good once it had seen the charter | One that stays takes its vote back while fewer than a quorum of the new roster run | `a_founded_roster_is_not_handed_over_to_while_its_quorum_is_stopped` |
| A bank that came back after a week did not join a night that still waited | An undocumented limit | An order joins any open night. The week still bounds those that never opened | `an_order_joins_an_open_night_however_long_that_has_waited` |
| A node that was cut off, with its clock a day ahead, approved tomorrow's night | With no links, no peer doubted its clock | t peers must agree | `a_node_that_is_cut_off_does_not_trust_its_own_clock` |

**A wrong guess.** Counting only the links under the new roster stopped a sound change: a member that has not approved has no such link, but runs and follows.
Its present link counts too, if it keeps its card.

**Cost.** An order approves nothing while its node has fewer than t links.

The fifth, `baseline`, has [its own entry](rosters-12-cancelled-night-resets-the-baseline.md).
