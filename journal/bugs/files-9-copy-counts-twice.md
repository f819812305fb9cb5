# A copy of a file counted twice unless its bytes were the same

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** `book.csv` with its gzipped, CRLF or xlsx twin doubled every position.
- **Cause.** Raw bytes were compared.
- **Fix.** Each file gets a sum of its amounts, with a random weight for each entry. Equal sums show a copy, however it is sorted or summed up.
- **Tests.** `a_copy_is_known_however_it_was_saved`.
- **Cost.** Two desks with the very same positions must be put in one file. A file that holds another and more is still not noticed.
