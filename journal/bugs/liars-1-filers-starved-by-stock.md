# After a large stock no filer got a receipt, and its book was left out

**Found by** a model acting as a tester. Four honest members on a slow network made a large stock. A filer that came afterwards waited until its
timeout, and the result listed it as absent.

**Cause.** A member cast no vote on a filer's book while half of its ration of the log was used, to keep room for the stock and the seal. Only rounds refill
the ration, and only votes make rounds. So once the stock was full, the log stood still with the ration half used. A crowd's own acks could bring that about too.

**Fix.** Past half of the ration, votes on books go on, but only 1 KiB of them may be on their way (`Cx::motion_on_book`). One vote of any size always passes. They
make rounds themselves, and take less than those rounds give back.

**Not taken.** The log could make rounds until the ration is under half. That ends the standstill, but a filer would still wait for as long as the stock is being made,
and for up to 128 rounds more.

**Tests.** `a_book_is_carried_and_acked_however_much_of_the_logs_ration_is_used` and `a_crowds_votes_go_a_few_at_a_time_while_half_of_the_logs_ration_is_used`. They replace
`votes_on_books_wait_while_half_of_the_logs_ration_is_used`, which asserted the bug.

**Cost.** While the ration is short, a crowd takes a part of its refill from the stock.
