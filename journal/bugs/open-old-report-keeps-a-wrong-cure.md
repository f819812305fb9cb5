# A report of 0.2.0 still calls another series' breach cured

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** The wrong word outlived the upgrade.

**Cause.** A stored report is made again against the night that it had compared with.

**What is left to try.** Choose that night afresh. Its test needs the binary of 0.2.0, and is skipped without it.
