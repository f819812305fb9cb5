# `night` exited 4 for the book that counted, if its correction was late

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A correction was saved while the first book awaited its receipt, and missed the cut-off.
- **Cause.** The node called the first one `replaced` at once, and the clients took that as final.
- **Fix.** It stays `dealing` until its correction is settled.
- **Tests.** `a_book_is_not_called_replaced_while_it_may_count`.
