# A receipt came before a quorum had its book's record

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank on a thin line had long orders still to store. It got its receipt and lost its disk, and its report then lacked the warning `set-aside`.
- **Cause.** The answer waited two seconds for the record, and then went out anyway.
- **Fix.** Every route that gives the receipt answers `unavailable` while that book's record is on its way. The first version waited for all of the night's notes, so a correction that no quorum had heard of would have held back the earlier book's receipt.
- **Tests.** `test_a_receipt_waits_for_its_books_record_behind_a_backlog`.
- **Cost.** In the tester's script, at 2 Mbit/s, the receipt now took 21 s. Without a backlog it waits no longer than before.
