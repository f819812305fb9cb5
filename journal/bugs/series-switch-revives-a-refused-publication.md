# A refused publication came back over the banks' own tables

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Banks ended the wait after the switch with their own catalogue. The next night ran on the refused publication, and missed a breach.
- **Cause.** Only a change of terms noted which publications are older than the banks' copies. So this one was measured against them, and passed.
- **Fix.** Copies that end that wait note it too, and so does the switch for a series that has no version.
- **Test.** `a_refused_publication_does_not_come_back_over_the_banks_copies`.
