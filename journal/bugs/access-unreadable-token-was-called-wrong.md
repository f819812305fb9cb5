# A failed read of the token file was answered as a wrong token

- **Found by** the history check, with 17 members and power losses.
- **How it showed.** In the moment between a disk's failure and its node's end, a right token got 401. A job takes that as final.
- **Cause.** An error from reading the tokens was treated as no match.
- **Fix.** It is answered as `unavailable`, and so is a list of tokens that the node does not trust. Nothing is let through.
- **Tests.** `a_token_that_cannot_be_checked_is_not_called_wrong_and_files_nothing`.
- **Cost.** A job whose `tokens.json` is unsafe now waits, where it failed at once. The node's log has the cause.
