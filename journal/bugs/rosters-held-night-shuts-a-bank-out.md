# A night that a change of roster had held back was sealed without a bank that submitted in time

- **Found by** a model acting as a tester of [the fix that holds such nights](rosters-filer-puts-a-change-off.md), on real processes, with no fault. That fix caused it.
- **How it showed.** A held night opened at its cut-off, and the first three books won. It happened to a manual night that `cutoff` opened, and to a timed night with filers.
- **Cause.** I gave the lost time back to filers alone, and counted on the wait of a late night for the members. But a manual night is never late, and a night whose votes to seal are withheld for its filers does not become so.
- **Fix.** Every held night gives the time back, until every member and filer has filed. If books were due while it was held, the members also get five minutes after a quorum of books.
- **Tests.** `a_night_that_was_held_until_its_cut_off_waits_for_the_last_members_as_a_late_one_does`, and `test_one_book_in_a_forgotten_night_holds_no_night_past_its_cut_off`, which now checks who counted.
- **Cost.** With a member down, such a night is sealed at least five minutes late, and `cutoff` does not shorten that.
