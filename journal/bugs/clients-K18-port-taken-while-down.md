# Another local user took a stopped node's port, and got the token and a book

> Outdated by [owner-and-tokens](../owner-and-tokens.md), which fixes this at its root.

**Fixed for the command and the Python and Rust clients.** [Other programs](open-port-taken-from-a-browser.md) cannot make the check.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A client of the TCP port sent both to whoever listened there.

**Cause.** Plain HTTP on loopback does not prove who answers.

**Fix.** After connecting, the client finds the other end of that very connection in the kernel's table. It sends nothing until a process has accepted it, and that is its own user's, root's, the package's or the one that
`TIDEWATER_NODE_UID` names. A socket that nobody has accepted can show as root's, so that is waited out.

**Not taken.** A challenge that the node answers from the token's digest. A stranger on `::1` could relay it to the node on `127.0.0.1`, and binding it to the address would shut out every tunnel. Python also lacks the hash of the stored digests.

**Test.** `test_another_user_is_sent_nothing_unless_named_as_the_nodes`, `a_connection_has_a_user_only_once_it_is_accepted`.

**Cost.** Each plain request has a connection of its own and reads the table, which took 0.1 s on a busy host with 12,000 sockets. A node or proxy of another user's needs the variable. Without Linux, or behind address translation, a client needs TLS.
