# Staging and the switch read each night's catalogue anew

- **Found by** a tester (a model), by reading the code.
- **How it showed.** It was not run. By calculation a year of a register is 60 GB to read and hash, against a limit of ten minutes, although the archive is small.
- **Cause.** The copy went through whole values, and so joined each night's terms from the chunks that all nights share.
- **Fix.** It copies the lists and the chunks themselves. A damaged chunk is left out, and its values are fetched again.
- **Test.** `a_copy_in_chunks_reads_what_values_share_only_once` and `test_long_terms_that_nights_share_cross_the_switch`.
- **Cost.** None.
