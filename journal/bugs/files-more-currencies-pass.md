# More spellings of another currency passed a layout

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Excel's formats for rand, ringgit, rupiah and lei, columns such as `TEUR`, and `unit=kEUR` were read as dollars.
- **Cause.** They were in no list.
- **Fix.** Those signs count beside an amount, names count in formats, and a code may have a multiple. No list can be whole, so an unknown mark still passes. A rule for the column `unit` was undone: a later tester showed that a desk named `USD Credit` then outweighed `ccy=EUR`. So a value counts in any column only if it is nothing but a code, perhaps with its multiple.
- **Tests.** `currencies::a_format_shows_no_other_currency`, `a_constant_may_name_another_currency_with_its_multiple` and `another_currency_is_known_in_each_usual_spelling`.
