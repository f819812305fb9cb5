# Restoring a whole folder brings back the tokens that were revoked since the backup

> Outdated by [owner-and-tokens](../owner-and-tokens.md), which fixes this at its root.

**Fixed for named tokens.**

A model acting as a tester left this as a lead, and a developer reproduced it on real nodes.

**How it showed.** A token was made, the folder was copied, and the token was revoked. With the copy in place, the node knew the token again. The same restore lost the bank's approval of a roster that had not yet become a vote, which the steps did not mention.

**Cause.** `token` and `tokens.json` are the only record, and the backup has them.

**Fix.** `tokens.json` gets a random stamp whenever a token ends, and the bank's edition in the log has the newest. A file that lacks it is a backup, and its tokens end. Until a node has caught up it cannot know, so
a named token then sees only the status and the metrics. Monitoring thus works in a stall. One that was made since the start has its rights at once.

**What failed, on paper.** A count of revocations is equal again once the restored node has made one of its own. A list of the ended tokens has no bound, and tells the others something of each.

**What is left.** The folder's own token is changed by hand, and must work without a quorum, so the node does not hold it against the log. An end that no quorum saw before the disk was lost leaves no trace anywhere.

**Tests.** `test_a_restored_folder_revives_no_revoked_token` and `test_a_restored_folder_keeps_its_tokens_if_none_was_ended`. `test_a_restored_folder_revives_no_token_of_its_own` is expected to fail.

**Cost.** After a start without a quorum, only the folder's own token reads results. A restore to before any token's end takes all named tokens. To end one waits for the log, for at most 10 s.
