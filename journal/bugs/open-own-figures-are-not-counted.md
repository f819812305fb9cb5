# A bank's own figures for waiting nights can fill its disk

**Still open.** `a_banks_own_figures_for_waiting_nights_stay_within_its_disk` shows it, and is expected to fail. It does not cover the terms.

**Found by** reading, by the model that [counted the shares of books](core-books-of-waiting-nights-fill-the-disk.md).

**Cause.** `submit` saves the figures, and a node saves each night's terms, without asking for room. They are far smaller than a night's shares, so it takes dozens of waiting nights on a disk for two.

**What is left to try.** Count both in `Room`, and have `submit` refuse figures that would leave no night its disk. No fix was tried.
