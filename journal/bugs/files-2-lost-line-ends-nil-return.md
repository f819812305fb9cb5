# A book without line ends counted as a nil return

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** After `curl -d`, or with NEL line ends, a book had 0 rows and got a receipt.
- **Cause.** The whole file was one line with the wanted names, and its amounts passed for further names.
- **Fix.** A table without rows is refused if an unused name is a label or may be an amount, if its quote is open, or if a notice follows. NEL and the Unicode separators end lines in a file that has no others.
- **Tests.** `a_nil_return_is_a_bare_header`.
- **What lost.** Looking only for a field that is a number: with the amount first, each runs into the field before it. Taking NEL for a line end everywhere: a wrongly decoded ellipsis in a note is that character.
- **Cost.** A nil return may not have an unused column such as `FY2030`, or a line such as "no rows selected".
