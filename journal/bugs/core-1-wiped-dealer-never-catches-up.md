# A node that lost its disk in mid-dealing never caught up

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It stayed `active`, and lacked shares that nobody could send, until the seal or a new book. The manual says to wait for it to catch up first. Two testers found it.
- **Cause.** The ledger kept the pending input with the bank's own ack. Only its dealer could complete it, and nothing removed it.
- **Fix.** A dealer retracts a pending input of its own when it is dealing none. That also frees any other member that acked it and is restored later.
- **Test.** `a_bank_that_loses_its_disk_in_mid_dealing_catches_up_and_its_job_files_again`.
- **Tried and dropped.** Not counting the input as a lack would let it complete later, on an ack that its author has forgotten.
- **Cost.** A new vote. A draft that might have completed without its dealer is dropped, and must be submitted again. `a_bank_with_no_version_left_is_refused_a_correction` now silences the bank's engine, which would otherwise retract the planted input.
