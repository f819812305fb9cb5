# SIGHUP ended a node that did not serve yet

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A node that waited for `join` died of it, which systemd takes for a clean exit.
- **Cause.** The handler was installed only once the node served, and no handler outlasts the switch to another binary.
- **Fix.** The node ignores the signal from its start.
- **Test.** `test_sighup_does_not_end_a_node_that_waits_for_its_roster`.
