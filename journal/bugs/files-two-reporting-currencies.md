# Amounts in two reporting currencies were added

- **Found by** a model acting as a tester.
- **How it showed.** 100 USD and 15,000 JPY under `reporting_amount` and `reporting_currency` were certified as 15,100.00.
- **Cause.** A converted amount turned off the watch on every column of currencies, also on the one that names what it was converted to.
- **Fix.** That column stays watched, unless the amount's own name has a currency.
- **Tests.** `amounts_in_two_reporting_currencies_do_not_add_up`.
- **Cost.** A book with `amount_base` whose `base_ccy` is a currency pair's first leg needs `--ignore`.
