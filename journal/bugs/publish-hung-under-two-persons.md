# `publish` hung for good if it needed a second person

- **Found by** CI, before the release.
- **How it showed.** With `approvers = 2`, `publish` never answered.
- **Cause.** A member casts an echo before it says what is in force. The node took that vote for a change, and refused it, since nobody had confirmed the request yet. It was then cast again without end.
- **Fix.** An echo is no change, just as fetching a document is none.
- **Test.** `test_a_confirmed_publication_that_needs_reviews_is_done`.
- **Cost.** None.
