# `--where` with a time of midnight kept every snapshot of the day

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** With snapshots at 00:00 and 12:00, asking for the first certified both, 1,700.00 for 900.00.
- **Cause.** The comparison of days, which was new, took a spelled midnight for no time.
- **Fix.** A filter that spells any time doubts a row at another. A row without a time counts as midnight.
- **Tests.** `midnight_in_a_filter_is_a_time`.
- **Cost.** A job that spells midnight to mean the whole day is refused if rows have other times, and must give the day alone.
