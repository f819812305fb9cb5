# A browser or Prometheus sends its token to whoever has a stopped node's port

> Outdated by [owner-and-tokens](../owner-and-tokens.md), which fixes this at its root.

**Still open.** It is what [the clients' check](clients-K18-port-taken-while-down.md) leaves.

**Found by** a model, by reading.

**Cause.** They speak plain HTTP to the port, and cannot ask which user has it.

**Why the node cannot fix it.** It is not running. A check in the status page would not do either, as the stranger serves the page at the next reload. TLS or a port under 1024 closes the gap, and neither can be a default: one needs a certificate
that the browser trusts, and the other a privilege.

**Why no default closes it.** Something must hold the port while the node does not, or the address must be one that no stranger can have, or the client must check the server.

| Default | Why not |
| --- | --- |
| systemd holds the port | It covers only the package, and needs a new way to take a socket over. A call would also start a node that was stopped on purpose, as for a backup or a restore |
| No port unless one is set | The status page, Prometheus and every documented `curl` would stop working, and whoever sets one has the bug again |
| A random port at each start | A stranger reads the port in `/proc/net/tcp` while the node runs |
| A login that sends no token | The stranger serves the page that asks for it. Prometheus and `curl` cannot use one |

**Test.** `test_whoever_takes_a_stopped_nodes_port_gets_no_token_of_a_browsers`, which is expected to fail.
