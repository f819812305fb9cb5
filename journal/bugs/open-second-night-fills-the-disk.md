# A second night fills a disk that has room for one

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** The node stopped at every start, in 3 of 5 runs.

**Cause.** Not traced beyond this: the first night was past its cut-off without books, and kept its stock.

**What is left to try.** Count such a night's stock until it is erased.
