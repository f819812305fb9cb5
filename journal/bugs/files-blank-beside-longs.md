# A ledger that marks only its longs was added up as all long

- **Found by** the model that mended [the refusals of plain books](files-plain-books-were-refused.md), as the cost of that change. 0.2.0 did the same.
- **How it showed.** `Long 9, Long 1, (blank) 8` gave 18.00, where the blank row is a short.
- **Cause.** We guessed that a blank beside longs is cash or a fee. The file does not say which it is.
- **Fix.** The guess is removed. Unless the blank rows are negative or zero, the book is refused, and the message names both `--negate 'side='` and `--ignore`.
- **Tests.** `a_blank_beside_longs_may_be_a_short_or_cash`. Two rows of `plain_books_need_no_option` asserted the guess, and are gone.
- **Cost.** A book of longs with a positive cash row needs `--ignore side`. We took that refusal over a wrong sum.
