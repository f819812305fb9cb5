# Readers of the audit log took any amount of memory

- **Found by** a model that read the code, and then shown by a model acting as a tester.
- **How it showed.** 32 requests at once for all of a 16 MiB log took a node to 2 GiB.
- **Cause.** Each read and parsed the log's tail on a thread of its own, outside the budget for large answers.
- **Fix.** They take turns, and their answers count against the same budget as results do.
- **Test.** `the_audit_log_is_rationed_like_a_result_and_never_shared`.
- **Cost.** A reader of the log waits while a part of a result is made.
