# Python left another session's `nights.csv` in the folder

- **Found by** a model acting as a tester.
- **How it showed.** The folder then failed `verify`.
- **Cause.** Its copy of the rule for tables' names lacked the contributors of kept nights.
- **Fix.** It has them.
- **Tests.** `test_python_leaves_no_table_of_another_session`.
