# The retry of a `schedule clear` without a prefix, or of a change of holidays, undid a later change

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A `clear` met a pause, `schedule set` then exited 0, and the retry erased the order. The retry of a holiday's removal likewise undid a later `--add` of that date.
- **Cause.** Without a prefix, `clear` did not look at the words on the order that it found. Changes of holidays never overruled each other, as they merge.
- **Fix.** `clear` also takes its turn on that order. A change of holidays gives way to a later one that says the opposite of one of its dates.
- **Tests.** `test_a_dated_clear_or_change_of_holidays_undoes_no_later_word`.
- **Cost.** The earlier request is a `conflict`.
