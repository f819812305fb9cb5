# A book that named another currency still passed

- **Found by** a tester (a model).
- **How it showed.** `Amount (€)`, `AMOUNTEUR` and `--constant currency_code=eur` passed a layout in USD.
- **Cause.** Only a much traded code that was a word of its own counted, and a column of currencies was known by its last word.
- **Fix.** Signs, names and rarer codes count, and so does a code that is run together with a word for an amount. Each side of a difference is judged alone.
- **Tests.** `another_currency_is_known_in_each_usual_spelling`.
- **Cost.** No list has every name. To match a code inside any word would refuse `entry` and `valeur`.
