# `was_counted` picked out one bank with no warning

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `sum(x[night = 1] * (1 - was_counted[night = 0]), bank)` gave the figure of the one bank that had missed a night.
- **Cause.** Such flags were taken to treat banks alike, which holds only within one session.
- **Fix.** They tell banks apart in any program that reads, unless it is a query of one night.
- **Tests.** `a_bank_that_is_picked_by_the_nights_that_counted_it_is_warned_of`.
