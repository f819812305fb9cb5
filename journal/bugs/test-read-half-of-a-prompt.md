# A test read half of a prompt

- **Found by** CI, which refused the first hand-in of 0.6.1 for it. Every other check had passed.
- **How it showed.** `test_a_doubtful_currency_needs_a_confirmation` read `n\r\nnote: ` from a terminal, and no question.
- **Cause.** The test read the terminal once. The kernel passes a terminal's output on from a work queue, so on a busy machine one read gets only a part.
- **Fix.** The test closes the terminal and reads until the question comes. If it never does, the read past the end fails the test. The four other tests with a terminal read from pipes.
- **Cost.** None. The product is unchanged.
