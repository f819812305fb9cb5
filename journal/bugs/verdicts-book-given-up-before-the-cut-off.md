# A pending book was given up, and the night sealed, before the cut-off

**Found by** a model acting as a tester, on real processes.

**How it showed.** A bank's node died with its book half dealt, and came back 0.6 s before the cut-off. The night had just been sealed without it.

**Cause.** With its early vote, a member *forwent* the book of a bank that it could not hear, and t+1 such words let the early seal pass that book.

**Fix.** That vote is gone. Any pending book holds the early seal off, and the simulator's check allows no exception.

**Tests.** `no_pending_book_is_given_up_before_the_cut_off_although_its_bank_is_dead_or_lies`.

**Cost.** A trip through the log in a night with a book that stays pending: see [acting-ahead](../acting-ahead.md).
