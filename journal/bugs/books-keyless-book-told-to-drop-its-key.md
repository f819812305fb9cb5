# `submit` without a key was refused with "submit it without a key"

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A node lacked some keys of a night. After any later restart, a `submit` that began while the node came up exited 4.

**Cause.** [The fix for lost keys](books-keys-lost-with-disk-and-roster.md) took a made-up key for new only if it was first sent since the node's start.

**Fix.** It is also new if it was first sent after the node learnt of its loss.

**Test.** The end of `many_repeats_push_no_submission_out_of_the_log`.

**Cost.** None.
