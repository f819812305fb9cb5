# Near the limit on positions, approval and the run compiled different plans

> **Since then.** The proofs take none of the positions, and [approval never does without them](core-K15-gross-of-a-long-input.md).

- **Found by** a model acting as a tester of [the fallback to a partial proof](core-x2-5-whole-gross-refused-programs.md), which caused it.
- **How it showed.** Four banks approved a program with a gross, a few thousand positions within the limit of 2^27. The night opened and took no book, and `status` blamed the banks.
- **Cause.** The compiler did without the whole proofs after any refusal. Only approval limits the positions, and the proofs take some. So approval fell back to the partial plan and put it in the terms, while the run compiled the whole one.
- **Fix.** Running out of positions refuses the program, and never chooses a plan. Every other refusal is the same with that limit and without it, so an admitted plan is the one that runs. Stored results still open, since reading one has no such limit.
- **Not taken.** Falling back in the run too, which would make the count of positions part of every plan. Compiling the whole plan without the limit once the partial one fits, which loosens the bound on an approval's time.
- **Test.** `near_the_limit_on_positions_no_plan_is_admitted_but_the_one_that_runs`. Before the fix it got two fingerprints.
- **Cost.** A program with a gross that is within the limit only without its whole proofs is refused at approval, though 0.2.0 ran it. The refusal says to use shorter axes or fewer turns.
