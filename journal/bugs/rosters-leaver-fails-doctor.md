# A leaver's `doctor` called its folder unsound

- **Found by** a model acting as a tester of this round's fixes, on real processes.
- **How it showed.** At a bank that had left, `doctor` exited with 6, since no card matched its key. `status` said "founding" with a negative margin, `status --wait` waited until its timeout, and `schedule set` succeeded.
- **Cause.** A leaver's node now stays up, but these commands still took it for a member. `doctor` stopped at the folder, before its line for a leaver, and an order is stored without the engine, which is where commands were refused.
- **Fix.** `doctor` finds the bank's last place in the folder's history, and judges no links or nights at a leaver. `status` says that it has left, and `status --wait` and `schedule set` are refused. The API's `readiness` and `margin` are unchanged, and say nothing of a leaver.
- **Test.** `those_that_stay_give_a_slow_leaver_its_last_result`.
- **Cost.** None.
