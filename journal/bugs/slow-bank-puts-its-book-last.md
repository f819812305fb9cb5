# A slow bank worked on the others' books and the stock before its own book had left

**Found by** a model that ran the register's night on 100 machines.

**How it showed.** Three honest banks on slow hosts had no receipt after nine minutes. For its first four minutes such a bank sent under a fifth of what its uplink allowed, with its engine full.

**Cause.** A late book held back only the steps of lots, and only while its own chores were late. The checks of 99 other books, their downloads, the rebuilding of dispersed shares and the dealings of new lots shared the machine with it.

**Fix.** A late bank that comes after a quorum of others puts all that off until its book has left. Dealers seed it, as it is also late to approve. [The entry](../work-that-still-counts.md) has the options.

**Test.** `a_late_book_has_precedence_only_after_a_quorum_of_others_and_until_it_is_complete`, `while_its_own_book_goes_first_it_takes_up_only_books_that_wait_for_it_and_asks_for_no_repair` and `a_long_book_seeds_the_banks_that_have_yet_to_approve`.

**Cost.** A dealer that has not seeded such a bank gets its ack only after the quorum's.
