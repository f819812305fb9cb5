# `extend` succeeded for a night whose books were closed

- **Found by** a tester (a model), on real processes.
- **How it showed.** A night's seal waited for a kept night. All banks ran `extend` just after its cut-off, each exited 0, and the late bank's book was refused.
- **Cause.** The ledger took an extension until the seal, and ignored it from the closing of the books.
- **Fix.** It refuses one from then on.
- **Tests.** `a_night_whose_books_are_closed_takes_no_extension`.
