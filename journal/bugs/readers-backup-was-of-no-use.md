# No command used a reader's backed-up key

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With only `reader.key` in a folder, `fetch` lacked the pins and `init` refused the folder.
- **Cause.** `init` refused any folder with a key.
- **Fix.** A reader's or a publisher's `init` takes a key that has no pins beside it.
- **Test.** `test_init_takes_an_outsiders_key_from_a_backup`.
