# A command's own retry made a follower's old file vouch

Fixed while the change waits for the log. Open once it has taken effect.

- **Found by** a model acting as a tester of the orders' log, on real processes.
- **How it showed.** A follower gave its old file again to move the cut-off, in an outage. The followed member then went back to that catalogue's groups, and the night opened on its word alone.
- **Cause.** An unchanged file vouches unless the timetable changes with it. The retry was compared with its own first try, which had the same timetable.
- **Fix.** A request with the job of a change that is still waiting keeps that change's time. The refusal no longer advises a repeat.
- **What is left.** A repeat after the change has taken effect, as when its answer was lost, is the same request as a bank's daily one with an unchanged file, which must vouch. Only a key on the request could tell them apart, and there was no time to add one. A follower that leaves the file out vouches for nothing.
- **Tests.** `the_retry_of_a_change_that_waits_for_the_log_vouches_for_nothing`. `the_retry_of_a_change_that_has_taken_effect_vouches_for_nothing` is expected to fail.
- **Cost.** A bank that means to vouch for the same file while such a change waits must set it again afterwards.
