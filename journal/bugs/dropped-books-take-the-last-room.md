# Books that a switch had dropped let a short night stop all later ones

> **Since then.** [A vote in the session](gone-book-takes-the-last-room.md) has taken the place of that count.

- **Found by** a tester (a model), on real processes.
- **How it showed.** Disks held less than two nights. Three banks submitted before a switch, and only two again after it. Those two got receipts from the last room, and the next night could not open.
- **Cause.** A bank's decision on its book outlasts the switch that drops the book, so the night seemed to have a quorum's books on their way.
- **Fix.** The new ledger does not count those decisions until each bank has submitted again. A node says so by a vote, since a book under the same revision is no new decision.
- **Tests.** `the_books_that_a_switch_dropped_give_no_night_the_last_room` and `test_books_that_a_switch_dropped_let_no_short_night_take_the_last_room`.
