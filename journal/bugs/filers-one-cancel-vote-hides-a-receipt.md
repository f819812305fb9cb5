# With one vote to cancel and one member down, a filer was told that it had no receipt yet

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A repeat of a book that counted ran until its timeout.

**Cause.** A member that had voted to end the night confirmed nothing, since its vote might have ended it in a commit that it had yet to read. The rest were no quorum.

**Fix.** Such a member finds out. It casts a probe, a vote that names the questions it holds, and answers those once the probe is logged in a session that still stands. An end before a question is ordered before its probe.

**Test.** `a_repeat_succeeds_beside_one_vote_to_cancel_and_one_dead_member`, and for the order `a_member_that_has_voted_to_end_a_night_confirms_only_what_was_asked_before_its_logged_probe`.

**Cost.** A new vote and ledger field. A voter's answer takes a trip through the log, and filers can make it cast one probe after another.
