# Saving to `/dev/stdout` replaced the log that a job appended to

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** The log lost its earlier lines, and the command's own answer. Python renamed a file over a pipe.
- **Cause.** The path led to a regular file, which was replaced like any other.
- **Fix.** A path that leads to the process's own output or error is written through that stream. Python also writes into a pipe or device.
- **Tests.** `test_saving_to_standard_output_keeps_a_log`, `test_saving_to_a_pipe_writes_into_it`.
- **Cost.** None.
