# A session with 64 submissions gave a `file` token unlimited guesses at the book

- **Found by** a model acting as a tester of [the limit on guesses](file-token-tests-guesses.md), on real processes.
- **How it showed.** Once the bank's book was its 64th, other figures were refused as one too many, and the right ones succeeded. All of 199 guesses were answered.
- **Cause.** Only answers with status 409 were counted, and that refusal is a 400.
- **Fix.** Every refusal of figures that were read and handed on for filing counts, but for `unavailable`. The engine gives that one before it compares anything.
- **Wrong guesses.** Counting every refusal would lock out a job that sends a malformed file 16 times, or that waits for its node to catch up.
- **Test.** `a_session_that_takes_no_more_submissions_gives_no_more_guesses`.
- **Cost.** None.
