# A book that was submitted during a stop counted, and was not audited

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** SIGTERM came while a correction was being handled. It counted after the restart, and `audit.log` had no line for it.
- **Cause.** The line was written after the handler, which the stop dropped. A 503 got no line, although it can follow the commit.
- **Fix.** A stop waits up to 10 s for the changes under way, and a 503 that follows a change is audited with what it did. For a crash, each change is first noted in the archive, and the next start audits those that were left.
- **Test.** `a_book_that_is_filed_during_a_stop_or_a_crash_is_audited`.
- **Tried and dropped.** Two lines for every change would alter what readers of the log count.
- **Cost.** Two more commits of the archive for each change. A crash just after the line can give a change two lines.
