# A parked query waited ten minutes

- **Found by** a model acting as tester, on real processes.
- **How it showed.** A query was approved beside eight open nights. Its result came after 600 s, even if those were cancelled at once.
- **Cause.** Members waited for its stock before they voted to seal it, and only its seal wins a parked query a place.
- **Fix.** They vote for any query that makes no stock, as they did for [one that is queued](query-waits-behind-an-empty-night.md).
- **Cost.** As before, the last of the open nights makes its stock again.
- **Test.** `test_a_parked_query_is_answered_at_once`.
