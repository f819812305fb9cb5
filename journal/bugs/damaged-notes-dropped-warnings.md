# A damaged file silently took warnings or positions out of a report

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After one changed bit, `report` exited 0 without its `set-aside` warning, or with no positions. Nothing named the damage.
- **Cause.** The store dropped a damaged value with no word, and its readers took that for one that was never written.
- **Fix.** The store logs it. The report has the warning `damaged-notes` until `recover` has run, and a note if the book's copy was damaged.
- **Test.** `test_a_report_says_what_the_disk_has_damaged`.
