# Behind a loopback proxy that defers accepting, each request waited 30 s

> Outdated by [owner-and-tokens](../owner-and-tokens.md), which fixes this at its root.

**Found by** a model acting as a tester of the check on who holds a port, on real processes.

**Cause.** The clients sent nothing until a trusted user had accepted the connection. With `TCP_DEFER_ACCEPT` the kernel hands it over only once data come.

**Fix.** A port that has not accepted after a quarter of a second gets the request's first byte, a letter of its method. The rest waits for the check, as before.

**Not taken.** An empty line, which not every server skips. Trusting the listening socket's user, since another could take the port in between.

**Test.** `test_another_user_is_sent_nothing_unless_named_as_the_nodes`, now also with a deferring port. It allows that one letter to a stranger.

**Cost.** A quarter of a second for each request through such a proxy. A stranger can learn the method's first letter.
