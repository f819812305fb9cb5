# One I/O error made `token new` erase all other named tokens

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** One failed `statx` of `tokens.json`, and the list had only the new token.

**Cause.** As in [operator-7](operator-7-one-stat-error-loses-receipts.md): an error was read as an absent file.

**Fix.** The command fails with the cause.

**Test.** `a_new_token_is_refused_while_the_others_cannot_be_read`.
