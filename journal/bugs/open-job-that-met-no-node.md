# A keyed job that met a stopped node undid a correction when it ran again

**Fixed for the command and Python.** `test_a_draft_that_no_node_heard_of_undoes_no_correction_from_elsewhere` is expected to fail.

**Found by** a model acting as a tester, on real processes.

**How it showed.** The job's `submit --key draft` exited 3. The node came back, and the operator filed the correction. The job ran again, as told, and its draft counted.

**Cause.** A key had its place in time only once it had reached the node. `submit` also gave up at once on a node that was down, and after 30 s on one that was catching up, whatever `--timeout` said.

**Fix.** Both clients note a key's first try in the user's state folder, before they send, and give that age until the book is accepted or refused. `submit` waits as long as `--timeout` says.

**What is left.** A retry from another host or user, or by a client that keeps no time, is the same request as a true correction. The node has never heard of the first try, so no fix is possible there.
A client's host that reboots with its clock behind by less than it was down cannot tell, and gives an age that is too low by that much. Its readings are those of a shorter reboot with a right clock. Three ways round that fail, on paper:

- To refuse every note from an earlier boot stops each job that a power cut interrupts, which is what keys are for.
- To add a margin to the age dates a correction too early, so that a draft's retry from another host replaces it.
- To take the node's clock instead helps only on another host, and has the same fault if that clock is ahead.

**Tests.** `test_a_job_that_met_a_stopped_node_undoes_no_correction`, `test_a_job_that_met_no_node_undoes_no_correction_when_it_runs_again` and `test_submit_keeps_its_timeout_while_the_node_catches_up`.

**Cost.** One small synced file for each keyed book. Without `--timeout`, `submit` now waits for a node that is down, as the manual says.
