# Following a refusal's advice under a layout turned shorts into longs

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A layout had `negate`, and one export came with its signs. The operator gave `--ignore` "in place of --negate", and -700 was certified as 700. A layout's `ignore` also lifted the check of the currency for a column that the command read.
- **Cause.** The command's option and the layout's were taken for the pair that lifts the guard.
- **Fix.** Only one author can give such a pair. The refusal says how to do without a layout's `negate`.
- **Tests.** `only_one_author_can_lift_a_guard`.
