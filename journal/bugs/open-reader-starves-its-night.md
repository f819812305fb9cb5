# A waiting reader starves its extended night

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** On small disks all four books waited past the cut-off, and the reader was certified blank.
- **Cause.** A reader with a manual cut-off now waits for an extended night, but `is_due_first` reserves disk only if both cut-offs are timed.
- **Fix.** None yet.
- **Tests.** None.
