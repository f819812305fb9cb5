# `program explain` named a fifth of the disk that approval asked

- **Found by** a tester (a model), before the release.
- **How it showed.** For 200,000 lanes among four banks it named 262 MB, and approval asked for 1,331 MiB.
- **Cause.** The command compiled a plan without the ledger's reserve, so it gave the rough estimate that only chooses between warm and cold.
- **Fix.** It adds the reserve as approval does, and so prints the same explanation as a preview.
- **Test.** `a_program_is_explained_with_the_disk_that_its_approval_asks`.
- **Cost.** None.
