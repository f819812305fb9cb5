# A publisher's repeat after the switch is recorded as signing twice

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `publish --revision 1 --program` ran under 0.4.0, and again after the switch. It exited 4.
- **Cause.** The tables of a program of one's own now include its declarations, so the same files have another digest.
- **Fix.** None yet.
- **Tests.** None.
