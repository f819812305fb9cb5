# A leaver's `upgrade wait` exited 4 although its node followed

- **Found by** a tester (a model), on real processes.
- **How it showed.** A bank that had left staged the release in service, as the manual allows. `upgrade wait` said only that it had left, also after its node had switched.
- **Cause.** The command refused every leaver before it looked at the release.
- **Fix.** It refuses a leaver only while the switch is still to be chosen.
- **Test.** `test_a_bank_that_has_left_waits_for_the_release_that_it_follows`.
