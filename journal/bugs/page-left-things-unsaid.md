# The status page misled in twelve small ways

**Found by** a tester of 0.6.0, which was a model, in Chromium on four real nodes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A blank `concentrated` looked like 0, also in the text of `report` | Only 1 had a mark | A blank says "concentration not shown" |
| Two proposals with other cut-offs read alike | The card had no cut-off | It has |
| Two requests for a second person read alike | The card had only the summary | It has the details that `confirm` shows |
| A book that a change of roster had interrupted was "too late" | Any book without a receipt was | While the night takes books, it says to submit again. An older test's mock gave a late book in an open night. It now checks this, and then seals the night for its old check. Nobody else has read that change |
| The command for other terms was refused, also that of `proposals` | It lacked `--revision` | The node names the next revision |
| Cards lagged by 30 s | The page asked at a fixed rate | It rests ten times as long as the last answer took |
| `orsted` did not find Ørsted | Unicode takes no stroke off a letter | Nine letters are respelled |
| `Straße` came before `acme` | Names were sorted by their bytes | They are sorted as they are searched |
| Cards pushed the node's health off the screen | They came first | They come after it |
| A night that the bank had cancelled was "not approved" | The tile did not know | It says "Cancelled" |
| A token without rights left a 403 in the audit log every 30 s | The page asked again | It asks once. No test reaches this |
| "This choice has no rows" stood above a row | It was said of the narrower search | It is said only of no rows |

A fix elsewhere made the node refuse to search a session that has no report. The page always sends its search, so it showed that refusal in place of a side job's warnings. `a_report_claims_nothing_unknown_and_fits_any_name_and_screen` failed on it, and the page now asks again without a search.

**Tests.** `a_blank_flag_is_marked_and_names_are_found_and_sorted_as_they_are_typed` and `each_card_says_what_would_change_and_gives_a_command_that_works`.

**Still open.** The page ends for good once its port has refused it for ten seconds, which is known issue 282. To go on asking would hand its secret address to whoever takes the port, so it needs another way to know the command. A very long name still turns the table into blocks, and a withheld position is a plain dash.
