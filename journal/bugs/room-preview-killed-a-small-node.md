# A preview of a register killed a small node

- **Found by** a tester (a model), on real processes.
- **How it showed.** `approve --preview` of 4,000,000 cells aborted a node of 1,200 MiB.
- **Cause.** Only the finished plan was held against the memory.
- **Fix.** The node weighs a request's body by its length, its JSON by its values, and its files by their bytes and rows. See [weighing before decoding](../weighing-before-decoding.md).
- **Test.** `test_a_small_node_outlives_long_terms_in_a_preview_a_night_and_a_result`.
- **Cost.** A gzipped catalogue or a workbook is unpacked once more.
