# A bank that left could not read the night that the change had waited for

- **Found by** a model acting as a tester, on real processes, with no fault.
- **How it showed.** Its node exited moments after the result, and refused to start again. The private row and the report were on its disk, out of reach.
- **Cause.** The end of that night is what triggers the change, and a node that was not in the next roster stopped.
- **Fix.** It stays up, and starts again, read-only: its last roster's engine runs with no log. A leaver could also hear of the succession before it had the result, and then nobody served it. So it confirms the succession only once it has every result, and those that stay wait for that while it is linked.
- **Test.** `a_bank_that_leaves_still_reads_the_night_that_the_change_waited_for`, `those_that_stay_give_a_slow_leaver_its_last_result`.
- **Cost.** The operator must stop that node. A slow or lying leaver can delay the switch by 30 seconds, and one that is slower still misses the result, as one that is away does.
