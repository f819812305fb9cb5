# The repeat of an accepted book was refused as unlike the last

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Two sessions of one day took one export. Once the first had its result, a retry for the second exited 2, with "Nothing was shared". Two testers showed it.
- **Cause.** The comparison runs before the engine can recognise a repeat, and its measure had moved on.
- **Fix.** A book passes if one with the same gross, currency and date was already filed to that session.
- **Test.** `a_repeat_is_not_refused_for_a_night_that_has_ended_since`.
- **Cost.** A book that was once filed with `--unusual` needs no flag again in that session.
