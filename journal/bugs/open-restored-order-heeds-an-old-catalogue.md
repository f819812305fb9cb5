# A restored order brings an old limit back, if the bank had returned to an earlier catalogue

**Still open.** The README lists it, and a test that is expected to fail shows it.

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** A limit was raised for one night and put back. After a restore the order proposed the raised one, and a breach was certified as none.

**Cause.** The order takes any night on tables that it once knew for proof that it is current.

**What is left to try.** Heed pairs of night and job. Clearing the list once the order's own job has run was rejected by reading: the backup may be older than that.
