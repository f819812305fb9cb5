# A restored member cannot tell a reader that its result is gone

- **Found by** a tester (a model), on real processes.
- **How it showed.** All members discarded a night, and one then lost its disk. `reader fetch --wait` through that one waited until its timeout.
- **Cause.** Its listener admits only the keys that some terms on this disk have named.
- **Fix.** None, so **it is open.** A sealed record of the known readers would do. The blanks that copies use would show those keys to newcomers.
- **Test.** `test_a_reader_is_refused_after_all_have_discarded_and_one_was_restored`, which is expected to fail.
