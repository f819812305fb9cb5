# A discard destroyed the records of later results

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A restored backup discarded its oldest result before `recover` ran. That then counted three results, and two of them were gone for good.
- **Cause.** Their records left out the job, which only the discarded result's record had. `recover` counted every record that it could open.
- **Fix.** A discarded result's record stays until none rests on it, and `recover` carries the job on. The node refuses a record that it has not put back, and `recover` names it.
- **Test.** `test_a_discard_before_recover_destroys_no_later_result`.
