# A timeout did not fire once a hung node's backlog was full

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After 4,097 callers had given up on a stopped node, the command and Python waited for as long as it hung.
- **Cause.** A blocking `connect` to a Unix socket waits for room in the backlog, and neither client had set a limit by then.
- **Fix.** Both set the socket's limit on sending first, which covers that wait.
- **Test.** `test_a_timeout_is_kept_when_a_hung_nodes_backlog_is_full`.
- **Cost.** None.
