# Two seeds of the simulator's restores could not end within its limit

- **Found by** the [campaign](../fault-checks.md) `seeds restores`, in seeds 6500437 and 6500691: "the run never ends".
- **Cause.** The test was wrong, and nothing stalled. Each seed restores eight parties four times over, one after the other, on links with delays of up to 7.5 s. We traced every restore.
  The plot holds each up for 65 s. Nearly all then took 19 to 24 rounds, of about 9 s each. So 32 of them need over two hours, which was the limit for any run.
- **Wrong guess.** We had counted eight restores, and so a quarter of an hour for each. One takes four minutes.
- **Fix.** A run may take 65 s and 30 message delays for each restore of a plot, if that is more than two hours. It is only for 25 restores or more on the slowest links.
  The limits since the last fault and since the last progress are unchanged.
- **Test.** Both seeds now pass.
