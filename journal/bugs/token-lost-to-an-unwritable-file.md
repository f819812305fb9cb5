# `token new --out` ended the old token, and then could not save the new one

A model acting as a tester left this as a lead, and a developer reproduced it on real nodes.

**How it showed.** With a path below a plain file the command failed, and the job that held the old token was shut out.

**Cause.** The node replaces a token in one step and shows the new one once. The command touched the file only afterwards.

**Fix.** It first writes and removes a file beside the target, by the same code that saves, and refuses a folder.

**Test.** `a_token_that_cannot_be_saved_does_not_end_the_old_one`.

**What is left.** The write can still fail after the trial, as on a device or a disk that fills in between. The error then says that the old token has ended, and running the command again mends it.
Closing that gap needs an API in which the client chooses the token.
