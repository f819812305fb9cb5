# A node that could not afford a night gave no reason for a missing receipt

- **Found by** a tester (a model), on real processes.
- **How it showed.** `submit` said to approve a night that `approve` refuses, or waited until its timeout. The manual said that such a node still submits.
- **Cause.** Such a node drops all its work on the night, with its dealer. The manual's sentence came with a rewrite, and was never true.
- **Fix.** `submit` exits 2 at once, and says what the node lacks. The manual now says so. Dealing only the book was not built: its proof takes much of the memory that the node lacks.
- **Test.** `test_a_node_that_cannot_afford_a_night_says_so_when_it_is_given_a_book`.
- **Cost.** The bank is still absent from that night.
