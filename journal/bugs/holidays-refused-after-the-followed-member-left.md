# An order's holidays could not be changed once the followed member had left

- **Found by** a model that read the code. The test below then showed it.
- **How it showed.** `schedule holidays` was refused with "`follow` must name another member", while the order went on approving nights.
- **Cause.** The command sets the whole order again, and that checked whom it follows.
- **Fix.** An order that keeps its job and whom it follows is not checked for that again.
- **Test.** `an_order_keeps_its_holidays_open_to_change_after_the_followed_member_has_left`.
- **Cost.** None.
