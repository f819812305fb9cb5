# A timeout of seconds took minutes when the node hung

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With the node paused, `result --wait --timeout 3` and Python's `timeout=3` did not return for 200 s.
- **Cause.** Each poll could take 120 s, whatever time was left.
- **Fix.** A poll ends 10 s after the timeout at the latest, with exit 5 or `TimeoutError`.
- **Test.** `test_a_timeout_is_kept_when_the_node_hangs`.
- **Cost.** Sending a book and fetching a table are not cut short, and can still take 120 s. A short timeout must not keep a large book from being filed.
