# A crash and a rotation made an honest audit log fail for good

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** The node was killed while it synced a line, and the log was then renamed. The node signed a second line with that number.

**Cause.** It looked for lines beyond the head only in `audit.log`.

**Fix.** If that has none, it reads the end of the newest rotated file.

**Tests.** `a_rotation_after_a_crash_looks_like_no_tampering`.
