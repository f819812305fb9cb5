# `submit --no-wait` made up its state, and `receipt` could save two versions' files

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A keyed repeat of a dead version was called saved and `dealing`. Beside a correction, `receipt --out --proof` saved one version's receipt and another's proof.
- **Cause.** The first never asked. The second made two requests, and did not compare them.
- **Fix.** `--no-wait` asks once for the state. Both clients ask again until the proof is that of the receipt.
- **Test.** `test_a_job_that_does_not_wait_is_told_the_real_state`, `test_a_receipt_and_its_proof_are_of_one_version`.
- **Cost.** One more request for `--no-wait`.
