# A TLS key that no longer fitted was not reported, and the next start failed

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A renewal wrote the key and not the certificate. The node went on with its old pair, `doctor` passed, and the next start exited 2.

**Cause.** The key was read again only when the certificate's file changed.

**Fix.** Each look reads both files, so a key that is new, gone or open to others is reported within a second. The filers' listener shares the code, and logs it.

**Test.** `a_renewal_that_is_refused_is_reported_and_tried_again`.

**Cost.** One more small read for each TLS connection. A start with a bad pair is still refused.
