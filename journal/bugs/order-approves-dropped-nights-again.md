# With over 16 nights waiting, an order approved the dropped ones again and again

- **Found by** a model acting as a tester, as a lead.
- **How it showed.** Without a quorum, an order gave 162 approvals for 48 nights. Each repeat dropped another night's approval, and with it the book that waited there.
- **Cause.** A 17th approval drops the one that is longest past its cut-off. The order saw that night still waiting, in the log or at another bank, and joined it.
- **Fix.** A night that is past its cut-off displaces only an earlier one. So the banks settle on the newest 16, and join older ones as those open.
- **Test.** `an_order_does_not_approve_again_a_night_that_made_room_for_later_ones`. It files a book for each night, and only 16 later nights may erase one. Without the fix, a night lost its book to 15.
- **Cost.** None.
