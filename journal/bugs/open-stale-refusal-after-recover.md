# After `recover`, a report names an older refused revision

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It takes more than three refused books and a lost disk.
- **Cause.** The third note's record is used again under the same tag, so it is never due again.
- **Fix.** None yet.
- **Tests.** None.
