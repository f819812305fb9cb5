# Approving a change of members barred every book

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank with 1 GiB of results approved replacing a second founder. Its records went from 0% to 97% of the cap, and `submit` exited 4.
- **Cause.** Sealed results shared one cap with the records of books.
- **Fix.** They have [a cap of their own](../what-a-record-promises.md). One that does not fit leaves its certificate, so that later ones can still be put back.
- **Test.** `sealed_results_take_no_room_from_books`.
- **Cost.** A member holds up to 2 GiB for each bank.
