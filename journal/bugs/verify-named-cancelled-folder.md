# `verify --chain nights/*` failed on a cancelled night's folder

- **Found by** a tester (a model).
- **How it showed.** It exited 2, since a receipt is no result.
- **Cause.** A named folder was replaced by its entries before it was known as a night without a result.
- **Fix.** It is known first.
- **Tests.** `test_the_folder_of_a_cancelled_night_breaks_no_chain`.
