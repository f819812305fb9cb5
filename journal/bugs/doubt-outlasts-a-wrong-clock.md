# A node that was restored with its clock a month ahead refused keyed corrections for a month

**Found by** a model acting as a tester, on real processes.

**How it showed.** The clock was put right, and days later each night still took only one key.

**Cause.** The node saved when its day of doubt would end, by the wrong clock.

**Fix.** It saves when the day starts. A clock that goes back to before that starts another day, and the node doubts on those days alone.

**Wrong guess.** To cut the end back to a day from now lets a clock that is briefly behind end a true doubt for good.

**Test.** `a_clock_that_goes_back_adds_one_day_of_doubt_and_ends_none`.

**Cost.** The node cannot know how long its clock was wrong, so it doubts for a day from the correction, and again on the day that the wrong clock had shown.
