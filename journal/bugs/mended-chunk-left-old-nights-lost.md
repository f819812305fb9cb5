# After a shared chunk was mended, older nights stayed lost

- **Found by** a tester (a model), on real processes.
- **How it showed.** `result` exited 4 for two nights that only this bank kept, although all their bytes were back on the disk.
- **Cause.** Each value that had met the missing chunk stayed on a list in memory, and only its own replacement took it off.
- **Fix.** The store lists the missing chunks, and derives from those which values are whole. When values go or come back, the engine looks at the archive again.
- **Test.** `test_a_mended_chunk_brings_back_the_nights_that_only_this_bank_keeps`.
- **Cost.** None while no chunk is missing.
