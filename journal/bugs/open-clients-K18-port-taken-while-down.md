# Another local user takes a stopped node's port, and gets the token and a book

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A client of the TCP port sent both to whoever listened there.

**Cause.** Plain HTTP on loopback does not prove who answers.

**What is left to try.** Nothing was tried. The socket and TLS are not affected.
