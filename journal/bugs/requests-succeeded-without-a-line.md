# Requests succeeded with no audit line

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** While the log could not be written, an approval and a reading of a result exited 0, and never got a line.

**Cause.** A line that failed was dropped, and so was the change's note on the disk.

**Fix.** Lines wait in memory and are written once there is room. A change keeps its note until the next start, so it may get a second line with the status 503. A reading is refused, since nothing would bring its line back after a crash.

**Tests.** `test_no_request_succeeds_without_its_line`, which fails on 0.6.0.

**Cost.** No result can be fetched while the audit log's volume is full.

**A fault of the fix.** A tester found that a reading which was refused later got a line with the status 200. Its line is now dropped with its answer. The second line of a change remains.
