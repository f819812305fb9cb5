# `recover` and `doctor` passed although results were lost

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A change of members removed the last other holders of a roster's results while this bank's disk was dead. After its restore both commands exited 0.
- **Cause.** Only the log named a roster whose results no member has.
- **Fix.** `status` lists it, and both commands fail. The loss itself is not prevented: a bank seals a roster's results only once it sees that roster thinned.
- **Test.** `test_recover_fails_if_results_are_lost`.
