# Two nights without books stopped all later ones

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** On disks for one night, Monday's `approve` exited 2 after a weekend in which nobody filed.
- **Cause.** Such nights were charged for their terms, and lapsed only once a later one had opened.
- **Fix.** Approvals and openings leave their charges out. They lapse when a quorum has submitted for a night that needs their disk.
- **Tests.** `test_nights_that_nobody_files_in_stop_no_later_one`, `nights_without_books_lapse_once_a_quorum_has_submitted_for_one_that_needs_their_disk`.
