# A test of a standing order raced its own cut-off

- **Found by** runs of the tests under load. A model that wrote none of it traced the cause.
- **How it showed.** `a_schedule_survives_a_restart_and_runs_its_night_alone` had a book come after the cut-off. Its margin was raised from 12 s to 30 s, and it failed once more. That log was not kept.
- **Cause.** The test set four orders, restarted a node and filed four books, one after another, before a cut-off by the real clock. At a load of 300 on 32 cores that took over 20 s, with about 3 s for each book and no step that hung.
  Three books are a quorum, so a cut-off between the third and the fourth rightly shuts the fourth out. The nodes were not at fault.
- **Fix.** The test takes that outcome only once the cut-off has come. The fourth book has an alert of its own, so the result must agree with what its bank was told.
- **Tests.** That one.
