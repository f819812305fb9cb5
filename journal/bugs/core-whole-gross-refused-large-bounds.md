# Programs with a very large gross no longer compiled

- **Found by** a model acting as a tester of [the whole proof of a gross](core-K15-gross-was-partly-proven.md), which caused it.
- **How it showed.** A gross of 2^125, or of 2^60 − 1 beside a `field` input, compiled in version 0.2.0 and was refused.
- **Cause.** Each stage of the proof adds at least two entries, and their sum had no room.
- **Fix.** From 2^124, or 2^59 beside a `field` input, an input had the proof that it had before. [A general rule](core-x2-5-whole-gross-refused-programs.md) has since replaced that.
- **Test.** `the_whole_proof_of_a_gross_refuses_no_bound`.
- **Cost.** Such a gross was only partly proven, [until later](core-K15-gross-of-a-long-input.md).
