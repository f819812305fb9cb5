# What liars cost

> **Since then.** Most of this is out of date. A forked slot is [skipped without its anchor](log-fates.md), kings' masks are
> [dealt](dealt-masks.md), and [spoilt lots](spoilt-lots.md) name their liars. Of what it lists as not built,
> [shares now leave before their header is ordered](headers-and-dispersal.md). Forkers are still ignored for 128 s.

## The problem

100 banks × 5,000 cells with 33 mixed liars should take at most twice the fault-free time. At 743c7c8 it took 5.9 times as
long at level `cells` and 4.3 times at `groups`. **The target is still missed**: at 3ec1c80 it took 2.4 and 2.9 times as long,
and with [shared blame](dealt-masks.md#shared-blame), on a quiet machine, 2.1 and 2.4.
Every run was exact.

| n = 100, seed 1 | `wan` | `wan-liars` | `wan-faulty` |
| --- | --- | --- | --- |
| `cells`, 729a5e3 | | 66.1 s, 44.5 B | |
| `cells`, 3ec1c80 | 10.8 s, 17.6 B | 26.1 s, 27.3 B | |
| `groups`, 3ec1c80 | 33.3 s, 62.8 B | 98.2 s, 199 B | 128.7 s, 138 B |

Bytes are per multiplication and node. Each cell is one run of `lab night --generate 5000 --banks 100`, on 32 cores that
other work shared, at a load of 65 to 115. At a load of 260, 8e9d2da took 18.5 and 53.6 s at `cells`. The two commits also
differ in the transport and the engine, so the virtual times below are the better evidence for each change.

## The first attempt

Commit a91d372 let a dealer disperse after one second for a party that acks nothing, made fewer spares after a first failure,
and gave bulk data parity. Cells give the median of three totals, with the range.

| Level | Scenario | 743c7c8 | a91d372 |
| --- | --- | --- | --- |
| `cells` | `wan` | 14.2 (12.9–15.4) s | 12.6 (12.4–12.8) s |
| `cells` | `wan-liars` | 84 (79–90) s | 54 (50–75) s |
| `groups` | `wan` | 49 (42–49) s | 43 (41–44) s |
| `groups` | `wan-liars` | 215 (206–229) s | 228 (224–258) s |

The host was noisier during the earlier commit's runs. `groups` gained nothing, though we had expected about twice the
fault-free time. At `cells` on 650c94c, the four equivocators alone took 33 s, and the other liars 34 s, against 13 s.

## Forks

A forked slot waits for its anchor, and a forker was pardoned after 2 s, so it could do that five times in a minute. The code
showed a second cost: half of the next round's blocks lack hints, and a party pulled them from one peer every 100 ms.

A longer period alone would stall the log when an innocent forker is needed. So 42437b2 splits it: a forker is ignored for
128 s, unless a round has waited 2 s for a quorum that it would complete. It also pulls hints from all peers at once, and a
party that is left out bundles its votes at once. The commit rule is untouched.

| Vote to commit, 3 parties forking every block | Median | 90% | 99% | KB per node and round |
| --- | --- | --- | --- | --- |
| n = 100, before | 5.45 s | 9.00 s | 12.51 s | 92 |
| n = 100, after, with shorter lags too | 1.38 s | 2.30 s | 3.65 s | 54 |

The first fork still costs about 2.5 s. We looked for a direct skip of a forked slot and found none: with support split in
half, t liars could have completed a certificate out of sight. Liars that fork one after another each get that first time;
we did not measure it.

## Dealing

Virtual seconds after the session opens, at n = 25 with links of 80 to 400 ms, one seed. *Mixed* is eight kinds of liar.

| Until | Liars | 729a5e3 | 4eb70e8 | a44c62a, with a longer wait than it has |
| --- | --- | --- | --- | --- |
| All honest receipts | None | 4.4 | 4.4 | 4.2 |
| | One withholds acks | 8.7 | 8.7 | 6.9 |
| | One equivocates | 9.3 | 5.9 | 5.4 |
| | Mixed | 11.8 | 8.6 | 7.6 |
| The first lot is sealed | None | 3.5 | 3.5 | 3.6 |
| | One serves nobody | 9.5 | 6.9 | 5.3 |
| | Mixed | 19.7 | 9.2 | 8.5 |

- **The trip is the grace.** Naming a blob costs only its encoding, and an ack cancels it. So the dealer names a holdout's
  after a quarter of a second, and holders fetch while the log orders it. They ask ahead only for holdouts, since asking for
  every missing ack would tax each fault-free dealing.
- **A lot stops waiting when votes stop coming**, rather than after 3 s and half the phase.
- **A wrong guess:** we thought that dealers learnt too slowly whom to seed. But the input and the first lots are all dealt
  before anything can be learnt, and those are on the critical path.
- **Known liars were trusted.** Convicts and false complainers were in the ledger and not among a party's suspects, so a
  third of the receipts came some 3 s after the rest. That is our reading of the code; the next run was on a quieter machine.

## Openings and stock

At n = 34, evaluating `cells` took 6 s with liars and 1.8 s without, because receivers subscribed to parties that serve
nobody. Such a party's own dealing never completes, so the ledger already names it. Ranking late dealers last, and replacing
subscribers that are caught, gave about 4 s. Kings now rank them last too, which made no difference that we could measure.

| `groups`, n = 34, one run each | `wan-liars` | `wan-faulty` |
| --- | --- | --- |
| 729a5e3, where `wan` took 21.2 s | 86.5 s | 98.9 s |
| 8e849a8 | 55.4 s | 92.2 s |
| With a third more spares after a setback, and a short wait for the last few | 49.5 s | 77.6 s |

In one run of `wan-faulty`, a shortfall of 3% cost a third wave of lots and some 12 s. The spares raised the bytes of `wan-liars` by 6%.

## Where the time still goes

- At `cells` and n = 100, of 15 s more than without faults: 2.7 for the first fork, 4.2 for receipts, 3.6 after the cut-off,
  and about 4.8 that the lab gives liars to file.
- At `groups` the stock is made three times with liars and twice with `wan-faulty`. There the first lots took 32 s to deal and
  30 s to reduce, against 9 and 9. Banks crash in both phases, and the waits for them grow with the time elapsed. We did not
  trace it further.
- A victim of cheating dealers sends its evidence to every judge: one bank sent 206 MiB where the mean was 49.

## Taking turns

Lone liars cannot block a night, since kings pick members at random: with one liar a turn it ended after 80 s and three turns,
and the other 30 never lied. So the test now uses 11 teams of three. All 33 were then caught in 536 s, and the next night took
38 s. Liars that keep their turns for later nights would spread that cost over those nights. Nothing shows that 11 teams are
the worst case.

## Not built

- **Holders vouching before the log names a blob.** It would save a trip, about 1.3 s a dispersal. It needs fragments saved under
  no id, and votes that carry a root.
- **Sending Δ before its header is ordered.** A lot's Δ is asked for ahead since e2e971c, but served only once the log has the header,
  because a dealer that restarts deals another.
- **A wait that shrinks with the number of missing acks.** On paper, an overloaded fault-free run would disperse a fifth more bytes.
