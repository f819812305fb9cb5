# A reseal failed although all was on the disk

- **Found by** a tester (a model), on real processes.
- **How it showed.** `recover --reseal` exited 4 while an open night had a corrected book, and when it was repeated with the old `--key`.
- **Cause.** The engine has only the newest book's figures. And the command could not tell whether a record that its key does not open needs putting back.
- **Fix.** The node takes a draft's positions from its copy of that book. It notes which versions it has sealed itself, and lists that. The list also tells unnamed nights apart, which `recover` had counted once for each record.
- **Test.** `test_a_reseal_succeeds_when_all_is_on_the_disk`.
