# `verify --chain` hid what it had not checked

- **Found by** a model acting as a tester.
- **How it showed.** A false report, or a night without tables, changed no word.
- **Cause.** It kept only each link's certificate.
- **Fix.** It lists those files and links.
- **Test.** `test_a_chain_names_the_files_that_it_did_not_check`.
