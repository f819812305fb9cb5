# `--unknown set-aside` took `1,001` and `+1001` for new cells

- **Found by** a model acting as a tester, with `check`.
- **How it showed.** The catalogue had `1001`, and those rows were set aside. So was `1.0` on an axis of fixed length.
- **Cause.** [The first fix](files-respelled-number-set-aside.md) stripped zeros from the text, and so knew only that spelling.
- **Fix.** Labels are compared by value, with the parser of amounts, under either decimal mark. A number with a spreadsheet's exponent has lost digits, so it may be any numeric cell.
- **Tests.** `no_spelling_of_a_known_number_is_set_aside`.
- **Cost.** A new cell `1.001` beside a known `1001` cannot be set aside.
