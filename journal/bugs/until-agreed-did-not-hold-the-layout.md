# `--until-agreed` did not keep the old layout, and a short was certified as a long

- **Found by** a model acting as a tester, on real processes, with no fault.
- **How it showed.** One bank set a new catalogue and its layout with `--until-agreed`. Tonight ran under the old terms, and its book was read with the new layout.
- **Cause.** An order kept its old layout only if that did not fit the new terms, and a night got the first that fitted. Two catalogues of the clearing job fit the same layouts.
- **Fix.** [The order's note](../meant-layouts.md) has the old terms' layout, and a digest of what their nights have in common. A night's own job shows which terms it is under. If both terms give the same job, the terms in force decide. An order that 0.6.0 has set no longer has the old layout.
- **Tests.** `test_the_old_layout_reads_the_nights_under_the_old_terms`.
- **Cost.** While an order has that option, reading a book hashes the night's job up to three times.
