# A second header passed if only its first name differed

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Under `--where`, `AmountJPY` below `AmountUSD` was added to the dollars.
- **Cause.** Only the first letter of the first name was compared.
- **Fix.** All of it is.
- **Tests.** `a_second_header_that_differs_only_in_its_first_name_is_refused`.
