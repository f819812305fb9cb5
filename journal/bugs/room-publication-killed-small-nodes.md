# One unreviewed publication killed every small node, at each start

- **Found by** a tester (a model), on real processes.
- **How it showed.** Three nodes of 1,500 MiB aborted on a catalogue of 4,000,000 cells, and again after each restart.
- **Cause.** Every member fetched, decoded and merged a publication before it asked whether it had the memory. It also read each of a candidate's six documents anew, although most are the same.
- **Fix.** A member weighs the documents first, and reads each once. If they do not fit, it votes that it does not take the publication, and checks a review without it. See [weighing before decoding](../weighing-before-decoding.md).
- **Test.** `a_member_takes_no_publication_that_it_lacks_the_memory_to_check_and_still_checks_a_review` and `a_member_catches_up_without_tables_once_an_honest_one_has_shown_them_to_be_too_long`.
- **Cost.** One series is checked at a time. A node with little memory checks a long publication only once its night has ended.
