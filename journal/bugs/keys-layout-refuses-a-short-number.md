# One padded key in a layout's sample had every shorter number refused

- **Found by** a model acting as a tester, on real processes, before the release.
- **How it showed.** The sample had `Acme|INV-1001` and `Zenith|00123`. A later book with another seller's `Gamma|877` was refused whole.
- **Cause.** Keys with letters counted as fitting the width, and one short key refused a book even if others still had their zeros.
- **Fix.** A layout pins a width only if every key of the sample has it, and refuses only a book in which no key starts with a zero.
- **Test.** `a_layout_takes_another_sellers_short_number`.
- **Cost.** A text file in which only some keys have lost their zeros is taken, as it was by release 7.
