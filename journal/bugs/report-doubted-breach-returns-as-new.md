# A breach that a set-aside row had left `unconfirmed` came back as `new`

**Found by** a tester (a model), on real processes.

**How it showed.** Three nights gave a breach, `unconfirmed` and `new`.

**Cause.** The doubt is added when a report is read, and the next night looked only at the saved comparison.

**Fix.** A new breach is `continuing` if the report before doubts its cure.

**Test.** `test_a_hedged_row_that_is_set_aside_cures_nothing_even_after_a_restore`.
