# A request that had taken effect could be rejected

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A confirmation timed out while no quorum ran. The request stayed listed, and `--reject` exited 0, but the approval stood and opened the night.

**Cause.** A request was marked only after its handler had succeeded.

**Fix.** It is marked before the last confirmation runs, and the mark is taken off only after a refusal that changed nothing. A marked request is not listed, and cannot be rejected. It is not yet done, so `confirm` can be repeated until the ledger has it.

**Tests.** `test_a_confirmation_that_timed_out_cannot_be_rejected`, which fails on 0.6.0.

**A fault of the fix.** At first the mark also let the one who asked repeat the request alone. A tester ran two confirmations at once that were both refused. The second put the first one's mark back, and one person later made the change. The mark now opens no gate, and one request is carried out once at a time. `test_refused_confirmations_leave_no_word_behind` shows it.
