# A night that a quorum had opened killed a small node at every start

- **Found by** a tester (a model), on real processes.
- **How it showed.** A node of 512 MiB aborted on the terms of 3,000,000 cells, which it had not approved.
- **Cause.** It compiled the terms to learn whether it could afford them. Only their length was bounded.
- **Fix.** It weighs them first, and stands aside. So does a node that starts with less memory than when it approved them. See [weighing before decoding](../weighing-before-decoding.md).
- **Test.** `test_a_small_node_outlives_long_terms_in_a_preview_a_night_and_a_result`.
- **Cost.** None.
