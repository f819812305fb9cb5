# `--until-agreed` did not hold the old cut-off

**Found by** a model acting as a tester, on real processes.

**How it showed.** Two of four banks moved the cut-off a day early. The night had two proposals and never opened.

**Cause.** The option holds the standing terms, and the timetable is no part of them.

**Fix.** It is refused with another cut-off or other days, and the guide says to change those between two nights. See [the design](../resolving-an-order.md).

**Test.** `test_a_change_of_one_option_leaves_the_others_alone_or_is_refused`.

**Cost.** A change of the timetable still needs all banks to act between the same two nights.
