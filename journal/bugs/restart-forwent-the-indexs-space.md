# A restart after a discard kept the index's space from the file system

- **Found by** a tester (a model), on real processes.
- **How it showed.** The index stayed at 17.8 MiB, where it shrank to 9.7 without the restart.
- **Cause.** It is packed once an eighth of its contents has gone, and each start forgot what had gone before.
- **Fix.** A start takes that measure from the blocks that the file has. Its length would not do, since the file doubles as it grows, and a dense index would then be rewritten after each start.
- **Test.** `a_restart_forgoes_no_space_and_rewrites_no_dense_index`.
- **Cost.** An index that is less than two thirds full is packed once in the first quiet time after a start.
