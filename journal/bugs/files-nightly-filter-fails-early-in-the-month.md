# A layout refused its own export from the 1st to the 12th

- **Found by** a model acting as a tester.
- **How it showed.** `where = as_of={date}` read 31/01/2030, and refused 01/02/2030.
- **Cause.** The layout did not keep the order that its sample showed. The same went for a decimal comma.
- **Fix.** `layout new` saves both. It refuses a sample that leaves the order open.
- **Tests.** `a_draft_settles_the_order_for_every_day_of_the_year`, `a_draft_keeps_its_samples_decimal_comma`.
