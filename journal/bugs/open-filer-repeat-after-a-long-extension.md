# After an extension of over 12 hours, a filer's repeat goes to the next night

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** Monday was extended by 13 hours. An unnamed correction then replaced Tuesday's book.

**Cause.** The filer keeps only the cut-off of the terms.

**What is left to try.** Have a quorum say when a sealed night closed, or ask for the name at every such correction.
