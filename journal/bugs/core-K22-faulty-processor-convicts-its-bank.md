# A faulty processor could have its own bank convicted

- **Found by** reading, by a model.
- **How it showed.** In a unit test, a dealing for a lot with one flipped bit was posted. A complaint against bad shares convicts the bank until the next roster.
- **Cause.** A dealer checked the dealing of its book before posting it, and not those for lots, as they show no figures.
- **Fix.** It checks those too, and halts if one fails.
- **Test.** `a_lot_that_a_faulty_processor_has_dealt_is_never_posted`.
- **Cost.** For a book the check takes [about 30% of the dealing's time](../faulty-checks.md). It was not measured for lots.
- **Left.** A processor that makes the same mistake in the dealing and in its check is not caught.
