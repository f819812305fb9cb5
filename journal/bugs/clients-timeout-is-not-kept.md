# A timeout of seconds took minutes when the node hung

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With the node paused, `result --wait --timeout 3` and Python's `timeout=3` did not return for 200 s.
- **Cause.** Each poll could take 120 s, whatever time was left.
- **Fix.** A poll or the fetch of a table ends once the node has been silent until 10 s after the timeout, with exit 5 or `TimeoutError`. The sending of a book was at first left alone, as a short timeout must not keep a large book from being filed. It now gets a second more for each MiB, and then ends with exit 3 or `UnavailableError`, since the node may not have the book.
- **Test.** `test_a_timeout_is_kept_when_the_node_hangs` and `test_submit_keeps_its_timeout_when_the_node_hangs`.
- **Cost.** With a timeout of seconds, a very busy node can now fail a request that would have succeeded.
- **A wrong turn.** At first the limit was on the whole request. A tester saw that this cuts a slow download short: `test_a_timeout_does_not_cut_a_slow_table_short`.
