# One slow preview keeps `schedule set` waiting

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A `read` token's slow upload held the owner's large catalogue up for over 75 s.

**Cause.** That command previews first, in the readers' lane.

**What is left to try.** Choose the lane by the token's rights.
