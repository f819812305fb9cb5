# A night's noted layout read a late correction, and no open night's repeat

**Found by** a tester (a model), on real processes.

**How it showed.** A correction by a mended layout left no `late-correction`. After a new layout, the rerun of an open night's job exited 4.

**Cause.** [An earlier fix](series-cleared-orders-rerun.md) chose that layout by the night's phase.

**Fix.** It reads only a book with the same terms and revision, in any phase.

**Test.** `test_a_new_layout_reads_a_correction_and_no_repeat`.
