# Some banks that had left still got no results, or waited for them for ever

All four were found by a model acting as a tester of [the leavers' fix](rosters-removed-while-away.md), on real processes. That fix caused the last.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A bank that was removed while away could not start once the others had upgraded. | It never sees that upgrade certified, so the earlier release's store of its last roster stayed, and was refused. | A node that learns this while it upgrades ends its trial, and erases the old stores. Its receipts are in the converted archive. |
| With a lost disk it got only its last roster's results, and said that there were no others. | An empty archive began at `roster.json`, and only members are told the earlier terms. | An empty archive begins with the terms that `history.json` proves to lead to that roster. |
| Once it had left, it could not start on an empty disk. | `roster.json` is then the successor, which lacks it. | The same. A key in any of those terms will do. |
| The old node of a bank that had moved, or joined again, was "catching up" for ever and kept its book. | Members rightly serve no such key, and did not say so. | A node that has moved asks nobody. One that has joined again is told that there is nothing. Either then erases its book, and refuses `latest` for good. |

- **Tests.** `a_bank_that_was_removed_while_away_gets_its_results_after_the_others_have_upgraded`, `a_leaver_gets_the_results_of_all_its_rosters_on_an_empty_disk_before_and_after_it_has_left` and `an_old_node_that_no_member_serves_says_so_for_good`.
- **Cost.** Such an upgrader cannot go back to the earlier release. A leaver that has lost `history.json` too needs a copy from a member.
