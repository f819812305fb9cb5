# A test's kills starved the only quorum on a slow machine

- **Found by** CI, at a load of over 200 on 32 cores.
- **How it showed.** `a_consortium_is_founded_and_changed_with_members_away_and_under_kills` ran out of its 300 s after nearly 500 kills. The same binaries passed in 18 s at a load of 60.
- **Cause.** The test killed a node every 0.3 s on average, and the change needs all six that run. The slower the machine, the less work fitted between two kills, with no bound.
- **Fix.** The test is replaced. Each victim dies at one of its next few syncs, and that number grows by one with each kill. Its members, nights and checks are as before, and it now also fails if a victim ends by itself.
- **Test.** The same. A model that did not write the change checked it: it kills more often than the old one did on an idle machine, and at writes. That a change gets through lives of half a second has its own test.
