# One dead bank held up an upgrade while any night was kept

- **Found by** a reviewer (a model), as known issue 203, and then shown on real processes.
- **How it showed.** A series that keeps always has a kept night. The switch to release 7 waited until every member held its shares, so it never came beside a dead bank.
- **Cause.** Release 7 dealt in another way than release 6, so it dropped the old dealings and asked for the gate.
- **Fix.** Release 8 converts those dealings, reads release 7's shelves, and asks for no gate. The late bank gets its shares after it has followed. The switch from release 6 to 7 is in released binaries, and still waits.
- **Test.** `test_a_series_that_keeps_goes_on_beside_a_dead_bank_and_a_tight_disk`, from both builds of release 7, and `test_a_late_holder_gets_its_shares_from_the_last_releases_dealings`.
- **Cost.** Release 8 must deal a kept night's masks as release 7 does.
