# A stated group limit was taken for a sum

**Found by** a tester (a model), on real processes.

**How it showed.** The publisher lowered a group's limit from 900 to 300, and the night had 1,100.

**Cause.** Tables do not say whether a limit was blank. This one equalled the sum over the published cells, so it was summed again over the reviewed ones.

**Fix.** If the reviewed limit was stated, and the two readings differ, the publication waits for reviews.

**Test.** `a_stated_group_limit_is_not_taken_for_a_sum`.
