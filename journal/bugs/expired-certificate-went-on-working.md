# An expired client certificate went on working

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A resumed TLS session was served after its certificate had expired.

**Cause.** Only the full handshake checked the certificate.

**Fix.** Each request checks its end, which also covers a connection that is kept alive.

**Tests.** The end of `test_the_command_and_python_show_a_client_certificate`. On 0.6.0 that test fails earlier, at the subject.

A tester of the fix found that a connection still outlasted an intermediate certificate. The end is now the earliest in the chain. That has no test in the project.
