# After the upgrade no filer could verify a receipt of the third release, or repeat its book

**Found by** a model acting as a tester, on real processes. `filer verify` exited 6 and blamed the members' release. A repeat exited 3.

**Cause.** A night in the filer's folder was checked as if a book were to be dealt for it, so its method had to be this release's. A fix to the proofs changed the method of every job.
Saved packets were likewise read only if today's members would adopt them.

**Fix.** The method is checked when a night is adopted, and before a packet is dealt or sent. A kept night needs only the quorum's signatures, and a saved packet only the filer's own for that session.

**Test.** `a_filers_receipt_of_the_third_release_verifies_and_its_repeat_succeeds`, on folders that the third release wrote. The earlier test of those folders never opened the filer's.

**Cost.** None. The old job must still compile, as the book is read by its plan.
