# One bad byte in a short result or record stopped the node for good

- **Found by** a tester (a model), on real processes.
- **How it showed.** A byte of a catalogue of 21 KB went bad, and every start exited 1.
- **Cause.** Values of up to 32 KiB lie in the index, which is refused whole for one bad page.
- **Fix.** The archive's index has a second copy, from which pages are mended. A roster's store that is damaged is erased and fetched again. See [mending damage](../mending-damage.md).
- **Test.** `test_one_value_of_every_table_is_damaged` and `any_damaged_page_of_a_lasting_index_is_mended_but_its_header`.
- **Cost.** The archive's index takes twice the disk.
