# The status quoted a proposal's cells and limits to a token without rights

- **Found by** a model acting as a tester of this round's fixes, on real processes.
- **How it showed.** An order's objection named the changed cells and their limits.
- **Cause.** Every token may see the status. The refusal for a session that is not yet approved had the same text.
- **Fix.** A remark that may quote terms has a second text without them. Only a token with `read` or `approve` gets the first.
- **Test.** `test_the_status_shows_no_terms_to_a_token_without_rights`, on real processes.
- **Cost.** A job whose token may only `file` is no longer told which cells have changed.
