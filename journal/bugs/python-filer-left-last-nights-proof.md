# Python's `Filer.night` left last night's files if tonight's book was missing

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It raised `FileNotFoundError`, and the folder kept the old report.
- **Cause.** It loaded the book before it started the command, which makes way.
- **Fix.** It runs the command without a book, and then raises the error.
- **Tests.** `test_pythons_job_without_a_book_leaves_no_other_nights_files`.
- **Cost.** None.
