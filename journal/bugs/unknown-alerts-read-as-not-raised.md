# A result's summary took unknown alerts for ones that are not raised

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Alerts that a `when` suppressed read `0 of 2 raised`. Private alerts without the key of their day read `0 of 0 raised`, even after the key was put back, and the workbook had an empty sheet for them.
- **Cause.** The summary counted blanks as checked, and was saved while its private tables were still padded.
- **Fix.** It counts blanks as `unknown`. While the key is missing it says so in place of the private alerts, and neither it nor the result is kept: a result that was read just before the engine took its pads off stayed in memory for as long as it was asked for. The upgrade drops the saved summaries. The workbook is refused like the table.
- **Test.** `the_summary_does_not_count_a_suppressed_alert_as_checked`, `a_private_alert_is_unknown_until_the_key_of_its_day_is_back`.
- **Cost.** Each earlier result is read once more, when its summary is first wanted.
