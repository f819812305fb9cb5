# Copies outlasted a discard

- **Found by** a tester (a model) of the [copies](../copies.md), on real processes.
- **How it showed.** A reader waited for a night that its listeners had discarded. And a lost disk brought such a result back.
- **Cause.** The listener counted copies whose bodies it had erased. Only the disk knew of the discard.
- **Fix.** It leaves those out, and the bank's own copy records the discard.
- **Test.** `test_a_reader_is_refused_by_a_member_that_has_discarded_the_copies` and `test_a_discard_before_recover_destroys_no_later_result`.
