# A filer on a program of one's own could not make its layout

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `layout new` wanted the banks' columns.
- **Cause.** It and the offline `check` always read a bank's book.
- **Fix.** They take a book that has the filers' inputs too.
- **Tests.** `test_a_filers_sample_makes_a_layout_for_its_own_input`.
- **Cost.** None.
