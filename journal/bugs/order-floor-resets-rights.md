# A change of the floor reset the publisher's rights

**Found by** a model acting as a tester, on real processes.

**How it showed.** The rights fell back to `limits` and 10%. An older publication came back, and every job failed on an unknown cell.

**Cause.** The rights were kept only if the request named no publisher.

**Fix.** A request that keeps the job keeps each right that it omits. One with a new job is refused until it names them. See [the design](../resolving-an-order.md).

**Test.** `test_a_change_of_one_option_leaves_the_others_alone_or_is_refused`.

**Cost.** A command that gives a new job must repeat rights that are not the default.
