# A loop of products of matrices passed the limit on work

- **Found by** a model that read the code, and then shown by a model acting as a tester.
- **How it showed.** A node approved a loop of large `dot`s that would keep it busy far longer than the limit on a session's work allows.
- **Cause.** The work was the sum of the arrays' lengths. A product of matrices never holds its terms in an array, so they were not counted.
- **Fix.** The terms of each product that is in use count as entries.
- **Test.** `the_work_of_a_product_of_matrices_counts_its_terms`.
- **Cost.** A session may have about 68 products of 1,000 by 1,000 matrices.
