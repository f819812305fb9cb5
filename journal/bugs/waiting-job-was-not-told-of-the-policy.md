# A waiting job was never told that the policy held its book back

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** It waited until the seal, and then said that the book had missed the cut-off. `status` showed nothing.

**Cause.** Jobs poll the book's verdict, which did not ask the policy.

**Fix.** The verdict on a book that is unsent or late is the refusal of the policy, if that forbids the night. `status` names the policy beside such a night.

**Test.** `test_a_waiting_job_is_told_of_a_new_policy`.
