# After a pause, `schedule set` outlasted the `clear` that followed it

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester of the fixes.
- **How it showed.** With the node paused, `schedule set` and then `schedule clear` both exited 0, and the order stood. So did `approve --proposed-by` before a `cancel`. The tester's other cases, of a plain `cancel` and of words on a roster, had been fixed since its build.
- **Cause.** Those commands first ask for a preview or for terms. That request waited, and the real one was dated after the pause.
- **Fix.** Every request is dated by the command's first, or by its first after the user has answered a question. Python's calls do the same.
- **What failed.** We first dated them by the command's start. One that was still reading its files while the node restarted was then refused as an old retry. We had also forgotten Python. A second tester showed both.
- **Tests.** `test_an_order_does_not_outlast_the_clear_that_followed_it`, `test_adopted_terms_do_not_outlast_the_cancel_that_followed`.
- **Further tests.** `test_nor_does_an_order_that_python_sets`, `test_a_command_that_reads_its_files_during_a_restart_is_no_retry`.
- **Cost.** A restart between a command's preview and its change has the change refused.
