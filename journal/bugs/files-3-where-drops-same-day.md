# `--where` dropped rows of the wanted day

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** Rows a second apart, with a padded hour, or with `NULL` for their date were counted among other days' rows, and an alert was missed.
- **Cause.** The time was cut from the field by the last space or `T` before a colon, and never from the value. Whatever did not match was left out, unless it was empty.
- **Fix.** Days are parsed, and compared as days. A filter now has a third answer, that it cannot tell, and an entry with that answer is refused unless `--ignore` names the column.
- **Tests.** `a_filter_keeps_every_spelling_of_its_day`, `a_filter_refuses_a_row_that_may_belong`, and those in `days.rs`.
- **What lost.** Cutting the time from the value too, as the tester advised. A file with a noon and an evening snapshot would then be doubled, where the user had named one.
- **Cost.** A value with a time is refused if its day has rows at other times.
