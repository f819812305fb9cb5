# A reader and `--keep` stayed when the whole order was set again without them

**Found by** a model acting as a tester, on real processes.

**How it showed.** The guide's command, run again without `--readers` and `--keep`, exited 0. The reader went on fetching nets.

**Cause.** A command with only a floor and a currency was taken for a change of the floor.

**Fix.** With `--currency` it is refused if the series has such options, and the error gives both ways on. Without, it warns of what stays. See [the design](../resolving-an-order.md).

**Test.** `test_a_change_of_one_option_leaves_the_others_alone_or_is_refused`.

**Cost.** A bank that joins such a series with that command must name the options, or give no job.
