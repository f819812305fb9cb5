# A `file` token was told of refusals that never were

**Found by** a model acting as a tester, on real processes.

**How it showed.** A job tried its book 20 times while the node was paused. Its correction was then refused, as if 16 guesses had been.

**Cause.** A book counts as a miss until it is answered, and the node read all 20 at once.

**Fix.** The books of one such token are read one at a time, so only one is ever unanswered. That is all that it costs.

**Test.** `books_that_have_no_answer_yet_are_not_called_refused`.
