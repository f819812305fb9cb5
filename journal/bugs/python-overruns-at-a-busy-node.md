# Python overran its timeout by 20 s at a node that was catching up

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `night(timeout=1)` took 21 s.
- **Cause.** A busy answer was repeated through the 10 s that are meant for a silent node.
- **Fix.** It is repeated only within the timeout. A later tester found three requests of the job that had no limit at a node that hangs, and they have it now.
- **Tests.** `test_a_busy_node_is_not_asked_again_after_the_timeout` and `test_pythons_night_keeps_its_timeout_when_the_node_hangs`.
