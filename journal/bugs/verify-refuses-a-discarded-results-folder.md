# `verify` failed on the folder that `result --out` saves for a discarded result

A model acting as a tester left this as a lead, and the test below reproduced it on real nodes.

**How it showed.** `verify DIR` could not read `evidence.json`. So did `verify --chain` over folders of nights, although certificates are kept for just that.

**Cause.** Every folder was taken to have evidence, but that is discarded with the tables.

**Fix.** A folder with a certificate and no evidence is verified as that certificate, and the answer says that no table was checked. Any file but the night's receipts fails it, even with `--certified-only`.
So deleting the evidence makes no forged table pass.

**Test.** `the_folder_of_a_discarded_result_verifies_and_keeps_the_chain_whole`.
