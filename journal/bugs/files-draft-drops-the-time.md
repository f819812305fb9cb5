# `layout new` dropped its filter's time

- **Found by** a model acting as a tester.
- **How it showed.** A filter for 17:00 was saved as the whole day, so two snapshots added up.
- **Cause.** `{date}` could only be a whole value.
- **Fix.** It may be part of one, and the draft keeps the time after it.
- **Tests.** `a_draft_keeps_its_filters_time`.
- **Cost.** A layout that was saved so shows no trace of it, and must be made again.
