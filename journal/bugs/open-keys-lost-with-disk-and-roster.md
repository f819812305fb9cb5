# A lost disk and a change of roster let a draft's retry undo its correction

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes. These were two finds.

**How it showed.** Before the night opened, a bank lost its disk, and either rotated its key or missed another's rotation. The draft's job ran again, and its book counted.

**Cause.** The log keeps keys hashed under the bank's present secret, and only until its roster ends.

**What is left to try.** Carry the hashing secret with the keys, and carry the stayers' keys in the handover.
