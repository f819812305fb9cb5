# A token that may only `file` finds the size of last night's gross

**Partly fixed.** The README lists what is left, and a test that is expected to fail shows it.

- **Found by** a model acting as a tester of 0.2.0, on real processes.
- **How it showed.** It checked books until one was refused as too large, and so found the gross to 0.05%.
- **Cause.** The threshold was 20 times the gross.
- **Fix.** For a token without `read`, the thresholds follow only from the powers of two around the gross. The same goes for the test of whether a book repeats one that was filed with `--unusual`, which told tonight's gross.
- **What is left.** The token learns the gross to within a factor of two. Any check that refuses a book 100 times too large and passes a usual one tells the size to within 100, and a coarser grid would let a slip into cents pass on a quiet day.
- **Why no fix hides all of it.** A book of 100 must be refused after a night of 1, and filed after a night of 100. The job must be told which happened, or it believes in a book that does not count. So whoever holds its token tells those two nights apart with one request, however the check is made. Only dropping the check ends that, and a slip of units shows the book to every member.
- **What failed, on paper.** A ration of refusals does nothing, since a token can raise its guess in small steps until the first. A random threshold is averaged away over some nights. Leaving the check out for such tokens takes it from the very job that files each night.
  Comparing a token's book only with those that its own name sent tells it nothing that its job did not know, though a thief of the token learns as much as now. And a slip of units then passes on each new token's first night, and a wrong result is the worse bug. Refusing that first book instead only moves it to `--unusual`, which checks nothing.
  A secret factor that the node keeps is not averaged away, but then the token finds each night's change exactly. Comparing only in `submit` makes `check` pass a book that is then refused, and a session's 64 versions are more than a search needs.
  The [16 guesses](file-token-tests-guesses.md) cannot be none either: the job's repeat must succeed and another book must not, which is one guess. Fewer would shut a job out sooner for its own mistakes.
- **Tests.** `a_token_that_may_only_file_cannot_find_last_nights_gross`. What is left: `a_token_that_may_only_file_learns_nothing_of_last_nights_gross`.
- **Cost.** Such a token's book is refused from somewhere between 20 and 40 times the last, in place of 20.
