# A book that said it was in euros was filed as dollars

- **Found by** a model acting as a tester.
- **How it showed.** A format in EUR, `--constant ccy=EUR` and a pound sign as `--symbol` all passed under terms in USD.
- **Cause.** Formats were compared only with each other, and one sign was known.
- **Fix.** One table says which currencies a sign may stand for. Formats, the symbol, the amount column's name and the values of `--constant` and `--where` are held against the layout and the terms. So are a catalogue's formats and symbol.
- **Tests.** `exports/currencies.rs`.
- **Cost.** Trades in euros that are valued in dollars need `--ignore` for their column, unless the amount's name says USD.
