# A draft's retry replaces its correction if a lost disk left no trace of its key

**Still open.** The README lists it. These are expected to fail:

| The key is gone because | Test |
| --- | --- |
| It never reached the log | `test_a_key_that_never_reached_the_log_undoes_no_correction` |
| The bank withdrew that night's approval, and then 32 more | `test_keys_outlast_many_cancelled_approvals_and_a_lost_disk` |
| A change of roster had no room for that night | `a_transfer_among_100_banks_leaves_a_trace_of_each_of_66_nights`, which shows only that the night is left out |

**Found by** a model that checked the limits in the manual against the promise that no retry undoes a correction. They are what remains of [an earlier bug](books-keys-lost-with-disk-and-roster.md).

**How it showed.** A bank gave a draft under one key, and lost its disk. It got a receipt for its final book under another key. The draft's job then ran again, and the draft counted.

**Cause.** A node refuses an unknown key only if a trail says that keys are missing. Here there is no trail, or one from before the draft.

**Why the node does not refuse.** In the first case the disk and the log are just as if the draft had never been sent. Its retry is then the same request as a true correction under a new key. To refuse both, after every start that might be a restore, would end corrections with keys.
A node could instead confirm no book until the log has its key. That narrows the case, but a job that got no reply retries all the same.

In the other two the node could know that some night was dropped, but not which. It would have to refuse keys on every night that it has no trail of, which is every new night. Neither refusal was built.

**What is left to try.** A filter of fixed size over the dropped nights' names, in the ledger and in the transfer, would confine the refusal to those names and a few others. It fills up, so it needs a rule for forgetting, and a liar must be able to fill only its own.
