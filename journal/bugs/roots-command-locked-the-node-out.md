# Root's `doctor` took the node's access to its key away

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A key that root owned, of mode 640, became 600, and the node could not start.
- **Cause.** Whoever owned a secret's file took its group's rights away, also root.
- **Fix.** A file that is private enough is left alone.
- **Tests.** `roots_own_read_leaves_a_services_access`.
