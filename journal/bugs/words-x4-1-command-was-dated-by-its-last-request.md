# After a pause, `schedule set` outlasted the `clear` that followed it

- **Found by** a model acting as a tester of the fixes.
- **How it showed.** With the node paused, `schedule set` and then `schedule clear` both exited 0, and the order stood. So did `approve --proposed-by` before a `cancel`. The tester's other cases, of a plain `cancel` and of words on a roster, had been fixed since its build.
- **Cause.** Those commands first ask for a preview or for terms. That request waited, and the real one was dated after the pause.
- **Fix.** Every request is dated by when the command was given, or by the user's answer to its question.
- **Tests.** `test_an_order_does_not_outlast_the_clear_that_followed_it`, `test_adopted_terms_do_not_outlast_the_cancel_that_followed`.
- **Cost.** A command that takes long to read its files can be overruled by one that was given meanwhile.
