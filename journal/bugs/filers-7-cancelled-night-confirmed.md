# `filer submit` said that a book counted after its night was cancelled

**Found by** reading, and shown by a model acting as a tester. One member had seen the cancellation, and its uplink was cut. The other three confirmed the book to a filer that started afterwards.

**Cause.** A member signed from its ledger as far as it had read, even when its own vote was among those that had ended the night.

**Fix.** It signs no confirmation from casting a vote to cancel or abandon until the ledger shows the withdrawal, the seal or the outcome (`filers/misgivings.rs`). The two quorums share an honest member.

**What that broke.** A correction first had its old receipt confirmed, so a minority's votes would have blocked it. It now goes ahead without.

**Tests.** `a_member_that_has_voted_to_end_a_night_confirms_only_what_was_asked_before_its_logged_probe` and `a_correction_counts_while_too_few_members_vote_to_cancel`.

**Cost.** While t+1 members' votes stand, a repeat of a book that has its receipt waits.
