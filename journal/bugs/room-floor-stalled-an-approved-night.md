# The floor of free space stalled a night that had been approved

- **Found by** a tester (a model), on real processes, before the change was released.
- **How it showed.** With 60 MiB free, a night of 70 kB got no receipts, until a restart.
- **Cause.** The floor was a 32nd of the most that had ever been free, up to 64 MiB, and approval did not know of it.
- **Fix.** The floor is a 32nd of the disk that sessions have now.
- **Test.** None in the project yet.
- **Cost.** None.
