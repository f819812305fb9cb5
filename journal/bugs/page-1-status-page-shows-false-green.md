# The status page showed false green

A model acting as a tester found these in Chromium, on four real nodes. Each test is in `crates/node/tests/consortium/page.rs`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a restart without a quorum, a pending correction was "Accepted" | No answer on the book was taken for no correction | Without that answer the version is unknown, and nothing is green | `a_correction_is_not_shown_as_accepted_by_a_node_that_cannot_tell` |
| A token without rights saw a late correction as "Counted" | The same | The same | `a_token_without_rights_sees_no_correction_as_accepted_or_counted` |
| A reload with a search kept yesterday's report, with no notice | The notice needed a night to be shown already | It shows whenever a newer night is first seen | `a_reload_with_a_search_tells_of_a_newer_night` |
| A new tab showed "Counted" for the night before a cancelled one | Only a tab that had seen it open knew | Each order's status has `ended`, which `status` prints too | `a_new_tab_tells_that_an_orders_last_night_was_cancelled` |
| An idle session was "stalled for 3 min" as two peers stopped | A stall counted from the last movement | If nothing else held it up, it counts from the loss of the quorum | `an_idle_session_is_stalled_only_since_its_quorum_went` |
| 2 h 35 min were "3 h" | Rounding to the nearest | Spans are rounded down, and keep their minutes | `the_time_left_is_never_rounded_up` |
| After a lost disk: "cannot file", "Filed" and a green receipt | The book was asked for only if the terms were approved | It is asked for whenever one is accepted | `a_book_that_a_lost_disk_filed_is_shown_in_one_state` |
| "16 to 15 of 6" | Next used the old rows' place with the new search | Other filters start at the first row | `next_stays_within_the_rows_of_a_search_just_typed` |

Keeping the last answer on the book would not do: it may be from before the correction.

The cost is that a token without rights never sees a green book. A cancelled session that no standing order made is still told only to a tab that saw it open, since the node keeps no time for it.
