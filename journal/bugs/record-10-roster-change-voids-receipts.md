# A key rotation voided the receipts of a night that was seconds late

- **Found by** a model acting as a tester, on real processes, with no fault. It is also rosters/K3, and was a documented limit.
- **How it showed.** Three banks approved a rotation two seconds after a night's cut-off, while two books were still missing. The night was closed, and the fourth bank's receipt, which still verified, was void. The command did not name the night.
- **Cause.** An approval of a roster doubled as a vote to give up every overdue night: at once, or after an hour. That was meant to stop a liar from blocking its own expulsion with one book.
- **Fix.** Giving up is gone, with its motion and its timer. `cancel` takes the same quorum, so a liar can still be expelled. `roster approve` and `status` name each night in the way, with that command. The stored ending `GivenUp` stays readable.
- **What went wrong on the way.** At first `status` listed those nights before the change had its quorum. Clients take that list as the sign that nothing else is missing, so it is shown only then, as before. The tester's script waits for the new roster before the late banks file, which can no longer happen. With that wait moved to the end it fails on the release and passes now.
- **Test.** `a_change_names_the_late_night_that_it_waits_for_and_voids_no_receipt`, `a_successor_waits_for_a_receipt_until_a_quorum_cancels_its_session`.
- **Cost.** A night that will never get its books now holds a change up until n−t operators cancel it.
