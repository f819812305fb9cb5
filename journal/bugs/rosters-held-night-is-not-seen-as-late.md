# A held night lost its five minutes if its cut-off came while it got its time back

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** A bank that filed 45 s after a late quorum was shut out, with no fault.
- **Cause.** The members withheld their votes to seal, so the ledger never saw that the night was late. They made up for that only if the cut-off had come during the hold itself. The fix of held nights caused it.
- **Fix.** They also do if the cut-off finds the open night without a quorum of books.
- **Tests.** `so_does_one_whose_cut_off_comes_while_it_gets_its_time_back`.
- **Cost.** None beyond a late night's five minutes.
