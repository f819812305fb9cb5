# `recover --reseal` exits 4 although nothing is lost

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It did so beside a corrected book in an open night, and when it was repeated with the old key.
- **Cause.** The first book's figures are gone, so its record cannot be sealed again. Records that are already under the new key count as closed.
- **Fix.** None yet.
- **Tests.** `test_a_reseal_succeeds_beside_a_corrected_book` is expected to fail.
