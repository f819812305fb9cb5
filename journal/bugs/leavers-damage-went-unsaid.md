# A damaged report, damaged results and unreadable tokens went unsaid

- **Found by** a model as tester, as leads.
- **How it showed.** A damaged report was made again without the bank's positions, and its note blamed a lost disk or a setting. `doctor` passed with a corrupt `tokens.json`, under which no named token works, and did not list damaged results. The manual did not say that going back from an upgrade undoes `schedule clear`.
- **Cause.** Nothing recorded that a report was a second one, and `doctor` looked at neither.
- **Fix.** Such a report has a note, for good. `doctor` fails on tokens that cannot be read, and warns of each damaged result, also at a leaver. The manual says to repeat `schedule clear`: a trial changes no file of the earlier release, so it cannot clear that release's order.
- **Tests.** `a_report_that_the_disk_has_damaged_says_that_it_was_made_again`, `doctor_finds_tokens_that_cannot_be_read`. The warning of a damaged result has no test.
- **Cost.** One more field in the table `report-gaps`, which no release has written.
