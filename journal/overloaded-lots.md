# Short cuts that fail under load

> **Since then.** Kings no longer pick sets of members, as their masks are [dealt](dealt-masks.md). So the first saving has no counterpart,
> and the retries under "What is left" are gone.

## The problem

The [simulator](simulator.md) has no cost of computing, so there every saved message delay is a gain. Four such savings went into the making of
a lot. With 100 banks on 100 machines they changed nothing that we could measure: the yardstick took 65.6 s before, and 63.1 to 65.1 s after. With
256 banks on the same machines, two or three to a machine and the processors saturated, the stock no longer filled.

## What we tried

Each row is one run of `lab circuit --banks 256 --multiplications 50000000 --layers 40 --scenario wan`. The middle rows are ba33207 with savings switched off by hand.

| Savings in use | Stock full | Note |
| --- | --- | --- |
| None (bf0bb3e) | 112 s | 72.0 B per multiplication |
| All four (388f5b4) | Never | Ever smaller lots each made about half of what was missing. At 99.7%, the lab gave up after 90 s without progress |
| All four, with debug logs | Stopped at 119 s, with none | A king retried most slices, often for one member |
| None but the early subscription to checks | Stopped at 159 s, with 98% | Lots closed with 95% of their slices or more |
| Asking ahead for Δs, products and check answers | 120 s | Every lot closed with all 256 slices. 73.5 B |
| The same, as 41bf67e | 113 s | 74.2 B |

The two savings that went:

- **A king took a party's acks as word that it was ready** (b3af382). On a busy host the extraction comes many seconds after the acks. The party's
  own word had been keeping such hosts out of the set.
- **A lot's grace was cut by the log's delay** (79d7453). Load slows the log, so the grace shrank just when kings needed it.

We took both out at once and did not measure them apart. The hosts' speed also varied, as the fourth row shows. The simulator's three slowest seeds
still pass without them; 11581 and 11628 take 1,634 and 1,527 s of the 1,800 allowed.

## What is left

Even in the good runs a king tried about two sets for each reduction, and every new set costs its members 86 key exchanges each. A king's patience does not
follow the load. We never saw inside the last lot of the failed run, so that it was waiting out a doubled grace is a guess.
