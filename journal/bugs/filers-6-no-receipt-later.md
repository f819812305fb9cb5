# A filer whose book counted could not get its receipt later

**Found by** reading, and shown by a model acting as a tester. A filer is killed before its receipt comes. It could not get one after eight later results, or once fewer than
a quorum of that night's members were up and in the roster. The book counted all the same. [A part stays open](open-filers-6-too-few-members-remain.md).

**Cause.** A receipt is signed when it is asked for. Members signed only from their last eight outcomes, and the listener knew only those registers.

**Fix.** A member signs from any outcome that it keeps. The listener learns the keys of all older registers, one a quarter of a second, and reads a night again when such a key asks for it.
A member that lacks the outcome signs once t+1 others have vouched for the statement. A voucher has its own domain, or t+1 signatures on an open night could stand in for a member that has voted to cancel it.

**Attacks weighed.** A member that asks about one old result after another pays for each read from the budget for dear answers, and may have only so many vouchers sought. Filers can have eight nights read in 30 s.

**Test.** `a_filer_gets_its_receipt_after_eight_later_results`, which was expected to fail, `a_filer_gets_its_receipt_while_more_than_t_of_its_nights_members_remain` and `nobody_vouches_for_a_night_that_has_no_result`.

The test of a crowd that no quorum can answer relied on this bug, and now replaces a second member to get there.

**Cost.** A new request between members. A listener reads each kept proposal once after a start, and tells strangers to wait until it has. A key that has left the register still passes its gate, for all but an agenda.
