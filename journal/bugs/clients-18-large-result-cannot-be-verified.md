# `verify` refused a genuine result of half the allowed size

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A result of 126 MiB was saved with 270 MiB of evidence, which `verify` refused as over the limit.
- **Cause.** Evidence was read with the limit for books. It has the whole job, and spells every value in decimal.
- **Fix.** The files that `verify` reads may have 4 GiB, which follows from the limits on a proposal and an outcome.
- **Test.** `evidence_may_be_larger_than_a_book_but_not_endless`.
- **Cost.** `verify` holds the whole file in memory.
