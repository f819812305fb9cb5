# A member that lacked one result was taken to have discarded all before it

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A bank that keeps everything had missed Wednesday, which the others then discarded. A restored bank gave up Monday and Tuesday at once, although that bank served both.

**Cause.** A peer answered with one number for a whole roster: its highest missing result.

**Fix.** The answer now names the first result that the peer keeps *from the place asked about*. A run of discarded results still costs one round trip. See also [operator-1](operator-1-slow-fetch-gives-up-results.md).

**Test.** `a_member_that_lacks_the_newest_result_still_gives_the_older_ones`.
