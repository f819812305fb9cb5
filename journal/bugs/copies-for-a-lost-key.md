# A bank with a new key could open no copy

- **Found by** a tester (a model) of the [copies](../copies.md), on real processes.
- **How it showed.** A bank lost its host. The change that gave it a new card also removed the last holder of an old result, which was then gone.
- **Cause.** Copies were made once, for the keys of that day.
- **Fix.** A leaver makes its copies again for the roster that drops it.
- **Test.** `test_the_last_holder_leaves_a_copy_for_a_key_that_is_new`.
