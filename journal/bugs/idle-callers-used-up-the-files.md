# Idle callers made a node with 1,024 files exit

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** With a door and a balanced listener, 1,024 idle connections made the node end with "the disk failed".

**Cause.** The ports' bounds were fixed, and added up to more than the limit.

**Fix.** Strangers at a door or from a balancer get a sixteenth of the limit each. A node does not start under a limit that is too low for its roster and its settings.

**Tests.** `test_idle_callers_leave_a_node_most_of_its_files`, which fails on 0.6.0.
