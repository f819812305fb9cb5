# With a member down, a correction can find no room on a disk of just the estimate

**Still open, and without a test.**

- **Found by** a model acting as a tester of the fixes, on real processes.
- **How it showed.** Four disks of 1.02 estimates held one night. One member was killed, and another corrected its book. It got no receipt, and the draft was certified. At 1.05 estimates it held. Among seven with two killed, three of five corrections hung at 1.1, in one run.
- **Cause.** Each node must also hold a fragment of the dead member's shares. The estimate has room for a correction's shares alone.
- **What is left to try.** Add t fragments to that room. We made no attempt.
