# A repeated `submit` was read with a new layout after a lost disk

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A cut-off node took a book and lost its disk. The order got a new layout, and the repeat had a short certified as a long. The manual listed this as a limit.
- **Cause.** Nothing knew of the first try, so the repeat got the present layout.
- **Fix.** An order notes the layout that it replaces if its node has started since the night began. See [the rule](../meant-layouts.md).
- **Tests.** `test_a_repeat_of_which_nothing_is_left_gets_no_newer_layout`, and `test_meant_history.py`.
- **Cost.** After any restart, a layout that is replaced during a night needs `--layout` for that night, if the two read the book differently.
