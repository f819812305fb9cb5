# After another program's session, `report --out` saved an empty report

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The CSV was a bare header, as for a night without breaches. Also, an axis named `alert` was counted as a column of alerts, which gave one metric twice.
- **Cause.** The text and the JSON say in a note that there is no report, and a CSV has no notes. Alerts were found by the header, which begins with the axes.
- **Fix.** That CSV is refused with the session's name. The axes are passed over.
- **Test.** `another_program_has_no_rows_to_save_and_its_axis_is_no_alert`.
- **Cost.** None.
