# A book without a name went to the next night after a long extension, or after a run that left no trace

**Found by** a model acting as a tester of this round's fixes, on real processes. It replaces the fixes of [filers/1](filers-1-repeat-files-next-night.md) and of [the run with no agenda](filers-no-agenda-leaves-no-trace.md).

**How it showed.** Monday was extended by 13 hours. An unnamed correction then replaced Tuesday's book, and a repeat filed Monday's book in Tuesday. So did the retry of a run that had reached no listener until Monday sealed.
A second tester found four more: a draft's packet hid a later run's trace, a forgotten night took the trace, a missed receipt let Tuesday's book replace a late Monday's, and a pause left a newcomer a false trace.

**Cause.** The filer guessed from its own traces and their ages whether an earlier night could be meant. A trace may be missing, and no age proves that a night is long over.

**Fix.** The ledger keeps the last 16 sessions with filers that closed, and the agenda lists them. An unnamed book is taken only if the folder has a receipt for the night before, it repeats and corrects no other night's,
and one night is due. The traces, the files' times and the choice between a late night and the next are gone. That choice was a guess too: a filer that skipped Monday would have put Tuesday's book there.

**Not taken.** A trace of every failed run: it would end each job that polls for its night, and misses a first run that is late. Requiring `--session`: it would break the last release's manual on every night, not only on doubtful ones.

**Test.** `filers_unnamed.rs`, above all `a_filer_that_left_no_trace_of_its_night_must_name_the_next` and `a_repeat_or_a_correction_without_a_name_never_goes_to_the_next_night`. On real processes, `test_a_filers_repeat_stays_out_of_the_night_after_a_long_extension`.

**Cost.** The ledger and the agenda have new fields. A name is needed for unchanged figures, for corrections, while two nights are due, and once after a missed night, a change of roster or an upgrade. The book is read once for each night that the folder keeps.

**What no rule can know.** Figures that the folder has never seen, sent after the night before has its receipt, are the next night's by definition.
