# The report called a breach cured when the filer that held it had only missed the night

Also programs/9.

- **Found by** two models acting as testers, on real processes. It needs no fault.
- **How it showed.** A filer's position was in breach. On the next night the filer did not file, and every bank's report said `cured`, with no note.
- **Cause.** The report compared only the banks that counted on the two nights.
- **Fix.** Filers are compared too, by name. If one that counted before does not count now, a breach that no longer shows is `unconfirmed`. The notes name such filers, and say how many were not counted. A report that an earlier release stored is made again when it is read, and keeps its positions, unless one of the two results is gone.
- **Tests.** `a_breach_is_not_cured_by_a_filer_that_does_not_count` and `a_filer_that_misses_the_night_cures_nothing`.
- **Cost.** With a large register some filer is missing on most nights, so `cured` is rare. Nobody can tell whether the missing book held the position. The notes' facts take a new table.
