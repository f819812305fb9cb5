# A command's own retry made a follower's old file vouch

- **Found by** a model acting as a tester of the orders' log, on real processes.
- **How it showed.** A follower gave its old file again to move the cut-off, in an outage. The followed member then went back to that catalogue's groups, and the night opened on its word alone.
- **Cause.** An unchanged file vouches unless the timetable changes with it. The retry was compared with its own first try, which had the same timetable.
- **Fix.** The node saves with the order that its old file came to change the timetable. The same request again vouches for nothing, until the first cut-off that is over an hour later. After that it is the next day's.
- **What failed.** The first fix covered only a change that still waited for the log. A key on the request would not cover a command that is run again, and never letting an unchanged file vouch would stop a catalogue that missed its first night from ever getting its backers.
- **Tests.** `the_retry_of_a_change_that_waits_for_the_log_vouches_for_nothing`. `the_retry_of_a_change_that_has_taken_effect_vouches_for_nothing`, `the_repeat_of_such_a_change_is_none_of_the_days_until_the_next_cut_off`.
- **Cost.** A bank that changes its timetable with an unchanged file can vouch for that file on the same day only by hand.
