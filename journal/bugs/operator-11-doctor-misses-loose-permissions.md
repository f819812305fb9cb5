# `doctor` passed a folder that all users may write

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** With mode 777 on the folder and its files every line was `ok`, and the node went on using `tokens.json`.

**Cause.** Only the secrets' modes were looked at. Whoever can write `tokens.json` can add a token.

**Fix.** `doctor` names whatever in the folder every user may write, and the node takes no token from such a `tokens.json`.

**Test.** `tokens_that_every_user_could_have_written_open_nothing`. Only the tester's script checks `doctor`.
