# Of changes of holidays at once, all but the last were said to have failed

- **Found by** a model that ran an earlier tester's script again.
- **How it showed.** Of four `schedule holidays --add` at once, some exited 4 with "a later change has replaced this order". All four dates were kept.
- **Cause.** Since a request holds no turn while it waits for the log, the next one builds on its change and takes its place. The first looked only for its own tag.
- **Fix.** A change of holidays succeeds once the order in effect has its dates as it asked.
- **Test.** `changes_of_holidays_that_wait_for_the_log_together_all_succeed`.
- **Cost.** None.
