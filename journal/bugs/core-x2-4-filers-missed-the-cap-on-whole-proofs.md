# A night with many filers among few banks needed three times the disk

> **Since then.** The cap is gone, and [every book has the whole proof](core-K15-gross-of-a-long-input.md).

- **Found by** a model acting as a tester of [the wider proof of a gross](core-K15-gross-of-a-long-input.md), which caused it.
- **How it showed.** With 200,000 cells, 2,000 filers and four banks, the estimate of a node's disk went from 4.4 to 13.4 GB. A node with 8 GiB refused the night, which version 0.2.0 approves.
- **Cause.** The cap on the entries with the whole proof multiplied every input by the banks. A filer's input is dealt once for each seat.
- **Fix.** Each input counts once for each book that can have it, and one total covers both kinds. An input past the cap does not use it up, so the banks of that night keep their whole proof.
- **Not taken.** Counting only the two tranches that a node keeps at once. The spool and the bytes sent grow with every seat.
- **Test.** `filers_books_count_towards_the_cap_on_whole_proofs`, at the cap, one filer past it, and with 2,000.
- **Measured.** Nights of 200,000 cells on real processes were exact, on 32 cores under a load of 200. Seven banks with 112 filers peaked at 960 and 969 MiB of memory, against an estimate of 689, and four with 16 at 836.
  The peak of 969 is 41% above its estimate, so it is not within a third of it, as this entry first claimed. Both nights failed the usual check of the estimate, which was [fixed later](disks-memory-of-long-books-beside-filers.md). We did not refit it to so busy a machine. The earlier pin of the first night, 874 MiB, fitted the plan with the filers' whole proof.
- **Cost.** A filer's book of 200,000 cells is only partly proven once the banks and filers are over 20, as in 0.2.0. A book of up to 16,384 cells still has the whole proof among any number of filers, and is about five times as large as in 0.2.0.
