# A cancelled night's folder failed `verify --chain`

- **Found by** a model acting as a tester.
- **How it showed.** It exited 2, for want of `evidence.json`.
- **Cause.** Every folder was taken for a result.
- **Fix.** One with only hidden files and a receipt is named and passed over. The links still show any gap.
- **Test.** `test_the_folder_of_a_cancelled_night_breaks_no_chain`.
