# A second sheet was left out if its cells were numbers or joined, or its amounts were formulas

- **Found by** a model acting as a tester.
- **How it showed.** Each of the three was certified as 100.00 for 300.00.
- **Cause.** A numeric or joined label was looked for only in the first sheet's columns, and a formula without a result was no number.
- **Fix.** A numeric label counts in any column beside another number. A further sheet's own header is used to find the key. A formula without a result may be an amount.
- **Tests.** `numbered_and_joined_cells_are_known_anywhere_on_a_further_sheet`.
- **Cost.** With cells such as 1 to 100, a sheet of other numbers is refused until it is hidden, or `--sheet` is given.
