# A read fault that passed made a node erase its sound shares and log

- **Found by** a tester (a model), on real processes, in a fix of this round that was never released.
- **How it showed.** Reads failed for eight seconds at three banks. Each node started itself again, met the same error and erased its roster's store, so books with receipts were lost.
- **Cause.** The new mending took a read that failed before and after a restart for damage. The restart takes milliseconds, and such a fault can strike many banks at once.
- **Fix.** Only a missing file or a wrong checksum is damage. For a read that fails the node exits, as it did before.
- **Test.** `test_reads_that_fail_for_a_while_at_three_banks_erase_nothing`.
- **Cost.** A sector of a share that stays unreadable still stops the node until it is restored.
