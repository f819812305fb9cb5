# `token new --out` ended the old token, and then could not save the new one

A model acting as a tester left this as a lead, and a developer reproduced it on real nodes.

**How it showed.** With a path below a plain file the command failed, and the job that held the old token was shut out.

**Cause.** The node replaces a token in one step and shows the new one once. The command touched the file only afterwards.

**What failed.** The first fix wrote and removed a file beside the target beforehand. The write could still fail after that trial, as on a device or a disk that fills in between.

**Fix.** The command makes the token up itself, and has it on disk beside the target before it gives it to the node. Only the rename comes after. If that fails, or the node gives no answer, the error names the file.

**Test.** `a_token_that_cannot_be_saved_does_not_end_the_old_one`, with `/dev/full`.

**Cost.** A request for a token may carry the secret. A pipe gets the token before the node has taken it, so its reader must heed the exit status.
