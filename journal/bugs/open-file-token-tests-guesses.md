# A token that may only `file` can find a sealed bid

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** After the cut-off, only a repeat of the right figure succeeds, and guesses are not limited.

**Cause.** A repeat is known by its figures.

**What is left to try.** Know a repeat after the cut-off only by its key, or ration the misses.
