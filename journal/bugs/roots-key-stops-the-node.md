# After `rotate-key` as root, the node could not start

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The command and `doctor` exited 0. Each later start failed on a key that it could not read.
- **Cause.** The new files were root's, with mode 600.
- **Fix.** What root writes in another user's folder is given to that user before it takes its name. `doctor` names any file there that only root can read.
- **Tests.** `test_what_root_writes_in_a_banks_folder_is_its_owners`.
