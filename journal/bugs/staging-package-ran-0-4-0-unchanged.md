# The package ran version 0.4.0 unchanged until the switch

**Found by** a tester (a model), on real processes. An outdated node kept the shares of expired nights, and a restore brought a staging back, although release 6 had both fixes.
Control totals that a job gave in the environment or in the header, as this version's manual advises, were ignored in silence, and a cut book was certified.

**Cause.** Release 5 serves until the switch, and at an outdated node after it. No fix in release 6 reaches it.

**Fix.** The package has version 0.4.1, whose rulebook is that of 0.4.0. It has the fixes of release 5's side of a switch, those of the worst bugs that stand alone and need no rule, message or table, and the new places for control totals.
Its branch is merged with `-s ours`, so that its commit can be built from this history. The fix of a restored node's stale readiness is left out: its test needs release 6's wait for the shares.

**Test.** `tests/processes/test_packaged_release.py`, and the case `mixed-builds` of `test_a_series_and_its_outsiders_go_on_and_nothing_is_lost`.

**Its own CI** has never passed whole. It failed three times, on a machine with a load of 200 to 650. The third run was stopped after 1,724 of its Rust tests.

| Failure | Cause |
| --- | --- |
| A receipt was denied | [A bug](receipt-denied-while-it-is-to-come.md), now fixed |
| The test under kills ran out of time, twice | [Its kills had a fixed rate](tests-kills-starve-a-slow-machine.md). It is replaced |
| Tests of `rates` in `crates/net`, in two runs | They measure a rate in real time. They are unchanged, and passed alone and in the second run |
| `roster follow` exited 4 in the set-up of a known issue | Probably [this bug](roster-follow-cannot-be-repeated.md), which 0.4.1 keeps |
| A test of an old key | It read the status before that was published, and now waits for it |
| Python's test of exports | A pick lacked `date_order`, which it now has |

**Cost.** Installing the package refuses some faulty books before the switch. A node runs 0.4.0 until it is restarted. Release 5 keeps its other bugs.
