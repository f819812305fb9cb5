# Restoring a whole folder brings back the tokens that were revoked since the backup

A model acting as a tester left this as a lead, and a developer reproduced it on real nodes.

**How it showed.** A token was made, the folder was copied, and the token was revoked. With the copy in place, the node knew the token again. The same restore lost the bank's approval of a roster that had not yet become a vote, which the steps did not mention.

**Cause.** `token` and `tokens.json` are the only record, and the backup has them.

**Why it is open.** Nothing on the host tells a restored folder from one that was stopped at that moment, so only the other members could. That needs a count of each bank's revocations in the log and in a change of roster, and no
named token could be trusted until the node has caught up. Monitoring would then be blind in every stall after a restart. This was not built, for lack of time.

**What was done.** The restore's steps now replace the tokens before the node starts, and approve a pending roster again.

**Test.** `test_a_restored_folder_revives_no_revoked_token` is expected to fail.
