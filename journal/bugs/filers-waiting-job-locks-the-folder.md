# A job that waited for the next night made a correction exit 2

- **Found by** a model acting as a tester.
- **How it showed.** The error was "another command is using this folder".
- **Cause.** Every command locked the whole folder.
- **Fix.** A filing locks only its night, once that is open, and waits for the lock. The pin has a short lock of its own.
- **Test.** `test_a_job_that_waits_for_the_next_night_bars_no_correction`.
