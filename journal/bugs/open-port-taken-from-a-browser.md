# A browser or Prometheus sends its token to whoever has a stopped node's port

**Still open.** It is what [the clients' check](clients-K18-port-taken-while-down.md) leaves.

**Found by** a model, by reading.

**Cause.** They speak plain HTTP to the port, and cannot ask which user has it.

**Why the node cannot fix it.** It is not running. A check in the status page would not do either, as the stranger serves the page at the next reload. TLS or a port under 1024 closes the gap, and neither can be a default: one needs a certificate
that the browser trusts, and the other a privilege.

**What is left to try.** Have systemd hold the port for the packaged node. A call would then also start a node that was stopped on purpose.

**Test.** `test_whoever_takes_a_stopped_nodes_port_gets_no_token_of_a_browsers`, which is expected to fail.
