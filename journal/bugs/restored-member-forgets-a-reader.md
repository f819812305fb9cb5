# A restored member could not tell a reader that its result was gone

- **Found by** a model acting as tester.
- **How it showed.** All members discarded a night, and one then lost its disk. `reader fetch --wait` through that one waited until its timeout (row 77).
- **Cause.** Its listener admitted only the keys that some terms on this disk had named.
- **Fix.** A bank that has discarded a result names its readers in the blanks that copies use. Those now hold a digest of the key, which they showed to newcomers before. A sealed record would hide that too, but would need `recover`, and a restored node could replace it with a shorter list.
- **Test.** `test_a_reader_is_refused_after_all_have_discarded_and_one_was_restored`.
- **Cost.** A newcomer that knows a reader's key can tell that it was a reader.
