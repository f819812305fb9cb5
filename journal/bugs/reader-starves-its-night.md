# A waiting reader starved its extended night

- **Found by** a model acting as tester, on real processes.
- **How it showed.** On small disks all four books waited past the cut-off, and the reader was certified blank.
- **Cause.** A session left the disk only to those with an earlier timed cut-off. The seal waits by another order: a reader after its night.
- **Fix.** A reader leaves the disk to a night that it reads, and that night leaves none to the reader. A late night may still be extended, so this lasts until the reader's own cut-off has come and the night has no timed one ahead. Then it would be blank on any disk.
- **What lost.** To have a full reader wait for a starved night. Receipts cannot be given back, so both would wait for ever, and all later nights too.
- **Tests.** `a_reader_leaves_the_disk_to_its_night_until_it_would_be_sealed_without_that` and `test_a_reader_leaves_the_disk_to_the_extended_night_that_it_reads`.
- **Cost.** With less disk than the two nights that the manual asks for, the reader of a night that never runs gets its receipts only at its cut-off, and so is late.
