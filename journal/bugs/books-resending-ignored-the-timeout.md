# The loop that sends a lost book again ignored `--timeout`

**Found by** a model acting as tester.

**How it showed.** `submit` never ended, and never paused, at a node that took its book and then did not find it.

**Cause.** Each sending and each wait had the whole timeout, and the loop had none.

**Fix.** The command and Python have one deadline for all of it, and pause between two rounds.

**Test.** `test_a_book_that_is_lost_again_and_again_keeps_its_timeout`.
