# Corrections that came together got no receipts on small disks

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Four banks with disks of 1.3 estimates filed, and then all corrected at once. Most corrections timed out, and the night counted their drafts.
- **Cause.** A node took all the books that it lacked for a session, or none. A correction lies beside its draft until it is accepted, and four of them did not fit. Nor did the estimate have room for even one, if the job was mostly books.
- **Fix.** A node refuses single books now. Out of its reserve it takes corrections in the log's order, as many as fit, so all nodes favour the same one. One whose dealer is gone comes last. The estimate has room for one correction, in the space that the wires take after the seal.
- **Tests.** `corrections_that_come_together_take_turns_within_the_disk`, which watches the bytes on the disks, and `the_correction_of_a_bank_that_has_died_holds_up_no_other`.
- **Cost.** A job that is mostly books asks for up to one book more, which is a fifth among 4 banks. Tests and scripts that size a disk by the estimate get that much more too.
- **Since.** The estimate has room for all corrections, because of [one that never completes](disks-correction-that-broke-off-took-the-room.md).
