# Saving a discarded result again made its saved folder fail `verify`

- **Found by** a model acting as a tester.
- **How it showed.** A bank saved a result, which was later discarded. After a lost disk its node had the certificate with another quorum's signatures. `result --out` wrote that beside the old evidence, and `verify` exited 6 on the bank's last copy.
- **Cause.** `verify` compared the two certificates byte for byte, although any quorum's signatures certify the same thing.
- **Fix.** It compares what they state, and checks the signatures of each.
- **Tests.** `a_folder_verifies_with_any_quorums_certificate_of_its_result`.
- **Cost.** One more check of signatures for each folder.
