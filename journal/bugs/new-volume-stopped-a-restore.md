# A node did not start on a new ext4 volume

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With a new volume at `data/` or `data/kept/`, every start exited 1 with `lost+found/owner: Permission denied`.
- **Cause.** The search for stores without an owner looked into every folder.
- **Fix.** It passes over `lost+found`.
- **Test.** `test_a_node_starts_on_new_volumes`.
