# A filer's folder that was restored from its first backup took any floor

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Two testers backed up a new folder as the guide says, filed under one floor, restored it, and filed under another.
- **Cause.** `init` wrote an empty list, which allowed anything until the first book filled it.
- **Fix.** `init` pins the floor, and an empty list allows nothing. Python's `create` and `allow` take it too. See [the design](../jobs-across-midnight.md#a-filers-floor).
- **Tests.** `test_no_night_settles_a_filers_floor`.
- **Cost.** A new filer must name its series' floor, or it exits 6.
