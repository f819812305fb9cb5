# The whole proof of a gross took some programs past the compiler's limits

> **Since then.** The proofs no longer count against these limits, and [no program runs without them](core-K15-gross-of-a-long-input.md).

- **Found by** a model acting as a tester of [the wider proof of a gross](core-K15-gross-of-a-long-input.md).
- **How it showed.** Version 0.2.0 compiles a gross of 2^60 − 1 beside a `field` input, and twelve inputs of 16,384 entries under 2^112. Both were refused. A stored private output is read through its compiled program, so those of such a night were at risk too.
- **Cause.** The proof takes digits, dealt values and operations, and each has a limit. [The first fix](core-whole-gross-refused-large-bounds.md) and the allowance of six values an entry each covered one case. Reading found a third: a program within a few dozen operations of that limit.
- **Fix.** A program with a gross that is refused is compiled once more, with no whole proofs, as 0.2.0 did. That covers every limit but the one on positions, where [it caused a bug](core-x7-4-admitted-plan-was-not-the-one-that-ran.md). Without that one, the choice follows from the job and the number of banks alone, so all parties make the same.
- **Not taken.** Leaving the proofs' values out of the limit, which lets a book grow without bound and helps with neither of the others. Dropping one input's proof at a time, which can compile a program once for each input.
- **Tests.** `the_whole_proof_of_a_gross_refuses_no_bound` had been narrowed to skip the refused bounds. It now pins the greatest bounds of 0.2.0, found by bisection with that binary. `nor_does_it_refuse_many_wide_inputs` and `nor_a_program_just_within_the_limit_on_operations` have the other cases.
  `entries_that_cancel_cannot_pass_the_gross_bound_together` again has outputs that take no signs, so that only the input's own proof does.
- **Cost.** No input of such a program has the whole proof, which was a [known issue](core-K15-gross-of-a-long-input.md). Refusing a program with a gross can take twice as long. A huge gross that does fit is still proven by bits: 16,384 entries under 2^125 take 223 MiB of disk among four banks, where 0.2.0 took 9.
