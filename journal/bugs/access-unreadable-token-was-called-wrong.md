# A failed read of the token file was answered as a wrong token

*In part replaced: the answer is now `unavailable`, and is audited. Revisions made the retry safe. See [the review](../review-of-release-5-tests.md#runs).*

- **Found by** the history check, with 17 members and power losses.
- **How it showed.** In the moment between a disk's failure and its node's end, a right token was told to send the right token.
- **Cause.** An error from reading the tokens was treated as no match.
- **What failed.** We first answered `unavailable`. A model acting as a tester showed that this was worse. `curl --retry` then sent a draft again once the file was mended, and that replaced a receipted correction, since no first try of a stranger is noted. Wrong tokens also left no line in the audit log. We undid it.
- **Fix.** The request is still refused for good, with 401, but the message says that the node cannot check tokens.
- **Test.** `a_token_that_cannot_be_checked_is_not_called_wrong_and_files_nothing`.
- **What is left.** A job fails where it could have waited. The history checker counts such a refusal as a breach, so a run with power losses can show it again.
