# Pairwise masks against dealt masks

> **Since then.** Dealt masks hold. What it leaves to liars is out of date: those that spare t+1 kings [are now named](spoilt-lots.md), and
> `take-turns` lies in teams that kings cannot correct.

**Dealt masks replaced pairwise masks, at the second try.** The last section says why. The sections before it record the first try,
which kept pairwise masks: dealt ones then sent 6 to 21% more bytes on every night without faults.

## The problem

A king learns z = a·b + r from answers of degree 2t, which must be masked. Pairwise masks cost no traffic, but they cancel only
in the sum of one chosen set of 2t+1 members. One slow member means another try, and one wrong answer loses the slice.
[Liars](liars.md) cost far more than a fifth of preprocessing, so we built the alternative. It is commit `ec719d3`, on top of
`729a5e3`. It runs on real nodes, and passed the simulator's tests and 1,000 more seeds, half `liars` and half `all`.

## The rival

Each lot's dealing ends in a section of zeros of degree 2t, with 2t parties seeded. Its check polynomials vanish at zero, so a
dealer that shares anything else fails at an honest party and is convicted as usual. No vote is added, and the reduction keys go.
A king asks everyone. It takes 2t+1 answers once one more confirms them or a second has passed, and corrects up to t/2 errors.

| Source of masks at n = 100 (calculated) | Elements sent per party and product | |
| --- | --- | --- |
| Pairwise streams | 0 | Today's |
| Dealt zeros, extracted like the random values | 0.51, and 0.33 for the extra answers | Built |
| The same, with only any t kings' masks independent | 0.34 and 0.33 | Not built. Slices would have to be equal |
| Sums of shifted degree-t sharings | 33 | Each hides one dimension from t parties, and a mask must hide t |

Two things were harder than they looked.

- **Correcting an error does not name a liar.** t liars can add a polynomial of degree 2t that vanishes at zero and at all but two
  honest parties. The king then finds the right z, and two honest parties look wrong. A test does this. So the outvoted are only ranked
  last, and a lone liar is never proven.
- **The audit must open dealings.** Revealed masks cannot be decoded, so a liar can reveal masks that fit its answer. The king then
  asks for each member's share from every dealer at one faulty place, finds a dealer whose shares there are not of zero, and has
  the members open that dealing. That shows other kings' masks. So it is allowed only when more than t slices failed, and then the
  whole lot is burnt. The lie `cover-up` takes this path: seven such liars were all caught, after 115 failed slices.

What the rival lacks: liars that spoil at most t slices of each lot and cover up are never named. One trace is sure to name only one
liar. Failed slices and the dealings of burnt lots stay on disk for the whole attempt, also in a cold session.

## Measurements

The standard WAN, on one 32-core machine that was **heavily overloaded** by other work (load 25 to 430). The same run took 16 s or
31 s, so trust bytes and slices before seconds. The designs ran alternately, and every run was exact. Cells are medians of three:
pairwise, then dealt. Bytes and CPU are per multiplication and node, evaluation included. Without faults a run has 44 slices.

*Slow* is t banks with 500 ms more delay and 100 Mbit/s. In *pauses*, t banks each stop for 3 s during preprocessing, a second apart.

`lab circuit --banks 22 --multiplications 4000000 --layers 2`

| Scenario | Stock full, s | Bytes | CPU, µs | Failed slices |
| --- | --- | --- | --- | --- |
| `wan` | 20, 24 | **87**, 97 | 1.04, 1.11 | 0, 0 |
| `wan-crashed` | 27, 29 | **115**, 126 | 1.27, 1.40 | 0, 0 |
| Slow | 64, 80 | **113**, 134 | 1.43, 1.87 | 0, 0 |
| Pauses | 28, 24 | **86**, 93 | 1.07, 1.07 | 0, 0 |
| One `bad-preprocessing` | 36, 17 | 126, **91** | 1.76, 1.12 | 31, 0 |
| Seven of them | 59, 34 | 213, **161** | 2.48, 1.72 | 99, 44 |
| Seven `take-turns` | 67, 73 | **193**, 318 | 2.40, 3.60 | 91, 132 |

`lab night --generate 10000 --banks 22 --disclose groups`

| Scenario | Stock full, s | Bytes | CPU, µs | Failed slices |
| --- | --- | --- | --- | --- |
| `wan` | 18, 20 | **76**, 92 | 1.09, 1.13 | 0, 0 |
| `wan-crashed` | 28, 31 | **106**, 124 | 1.27, 1.38 | 0, 0 |
| Slow | 48, 55 | 103, **100** | 1.55, 1.59 | 0, 0 |
| Pauses | 25, 26 | **83**, 92 | 1.14, 1.35 | 0, 0 |
| One `bad-preprocessing` | 38, 20 | 123, **91** | 1.55, 1.14 | 30, 0 |
| Seven of them | 67, 34 | 308, **193** | 3.38, 2.15 | 92, 44 |
| Seven `take-turns` | 86, 79 | **190**, 462 | 2.44, 4.87 | 79, 132 |

The last rows flatter the pairwise design. Its liars lie one at a time, and the stock was full when only three to five had had their turn.
Against the rival they lie in teams just too large to correct, of four, two and one, and in five runs of six all seven were spent.
With 33 liars that would be five such turns, where the pairwise design took [eleven](liars.md#taking-turns). We did not run that.

`lab circuit --banks 100 --multiplications 1000000 --layers 2`, one run each. Without faults it has 100 slices.

| Scenario | Design | Stock full, s | Bytes | CPU, µs | Failed slices |
| --- | --- | --- | --- | --- | --- |
| `wan` | Pairwise | 47 | 113 | 3.7 | 0 |
| | Dealt | 32 | 120 | 2.9 | 0 |
| 33 `bad-preprocessing` | Pairwise | 75 | 578 | 16.6 | 286 |
| | Dealt | 32 | 235 | 6.9 | 100 |
| | Pairwise with shared blame | 32 | 208 | 7.4 | 100 |

The first two times differ in the dealing phase (32 s against 8 s), where the rival does more, so that is the machine's noise. The 7 bytes
match the calculated 0.84 elements. The rival saves CPU here, probably because such small slices are mostly key exchanges.

## Wrong guesses

- We expected dealt masks to win against stragglers, as a king waits for no particular party. They gained nothing that we could
  measure. A straggler also delays dealing and its own slice, and the masks change neither.
- We expected error correction to be what helps against t liars. It cannot correct that many, and the first lots are lost in both
  designs. The rival won because its kings hear everyone, so **one audit names all the liars**. A pairwise king audits only its
  2t+1 members, and then picks the liars that it has not met.

## Shared blame

That last gain needs no dealt masks. In commit `469bf88`, also on top of `729a5e3`, a king logs whom its audit proved wrong. Every king
leaves out a party that t+1 kings blame, since one of them is honest. These are medians of three runs, or six for `take-turns`.
Most were not alternated with the others.

| 22 banks | Bytes: pairwise, with blame, dealt | Failed slices |
| --- | --- | --- |
| Circuit, one liar | 126, 125, 91 | 31, 27, 0 |
| Circuit, seven liars | 213, **150**, 161 | 99, 44, 44 |
| Night, one liar | 123, 115, 91 | 30, 24, 0 |
| Night, seven liars | 308, **159**, 193 | 92, 44, 44 |
| Circuit, seven `take-turns` | 191, 277, 318 (three runs) | 91, 113, 132 |

Liars that all lie at once then spoil one round of lots instead of two or three, and an honest night pays nothing. Against liars that take
turns it was worse, though the ranges overlap (168 to 239 bytes without, 181 to 384 with), and it used up four to seven liars instead of four or
five. The likely cause is that those liars stop once caught, so leaving them out only puts the next one in more sets. We did not test that.

We adopted it as 989c9a0. Liars that lie at once are the likelier case, such as a faulty release, and either kind is banned for good once caught.

## The second try

On 100 machines with 33 mixed faults, a single liar still spoilt two slices in three, and each slow member cost its kings another try.
The aim had become to make stock once. Four things are different from the first rival.

- **Only any t kings' masks are independent**, as in ATLAS. Slices are now equal, so the masks are the values of one polynomial at the
  kings' points. The zeros are 41 MB of the default night's 950, with room for a sixth of the dealers to be absent.
- **Only 2t+1 parties and a few spares send whole answers.** The others send digests, which the king compares with its polynomial.
- **A burnt lot's dealers confess their seeds**, which the headers confirm. One audit then names every liar, and none can cover up.
- **One tiny trial lot is burnt on purpose** once t+1 kings have had to correct an answer. That names the liars who are only outvoted.

The keys that each party logged for each king are gone, with their n² key exchanges and a round of readiness.

| 100 machines, the default night, one run each | Pairwise | Dealt |
| --- | --- | --- |
| `wan`: in all, sent | 28 to 33 s, 870 to 900 MB | 27 s, 952 MB |
| `wan-faulty`: in all | 106 s | 66 s |

Other changes came between those columns, of which a shallower circuit added about 12 MB. With 22 banks and 10,000 cells on one machine, a
node sent 73 MiB with no liar, 88 MiB with seven that take turns, and 126 MiB with seven that lie at once. The machine was too
overloaded for times.

We also weighed keeping pairwise masks and redoing only the spoilt slices, and scout lots that draw liars out early. Liars that take
turns defeat both.

**What is left to liars.** More than t/2 of them can spoil one round of lots and are then banned. Banned parties count as silent, so
fewer liars suffice the next time, and each round costs the coalition half of what it has left. Liars that spare t+1 kings keep a lot
from being burnt, and can waste up to two thirds of it. If they also tell the truth in the trial, they are never named.

The lie `take-turns` is now too weak to show the first of those, as kings correct its teams. So we tried teams just too large to correct,
of four, two and one, in a change that was not kept. These are single runs of the simulator, with 22 parties, 300 lanes and a delay of 300 ms.

| Seven liars | Virtual seconds to the result | Lots burnt | Liars named |
| --- | --- | --- | --- |
| None lies | 14.5 | 0 | 0 |
| `take-turns` | 13.2 | 0 | 1 |
| All at once | 19.2 | 1 | 7 |
| Teams just too large | 29.6 | 3 | 7 |

Among 100 parties such teams would get five turns. We did not run that.
