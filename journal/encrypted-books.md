# Encrypted books

> **Since then.** [A later entry](rush-of-long-books.md) replaces the ring's product, deletes the reserves, and gives filers' books a part of the link beside the stock.

## The problem

A filer's shares were packed, 17 entries to a polynomial among 100 members, so a fold needed 83 members and not a quorum of 67. When 33 members died at the peak of a rush on 100 machines, no filer finished for a
minute. The members then lowered the packing, every live book was dropped, and a packet grew from 17.5 MB to 124. The slowest filer waited 160 s in place of 23 ([the rush at scale](the-rush-at-scale.md)).

Crashes have no cheaper cure than lies here. If 67 members agree on packed rows and 33 are silent, that may be 33 crashes. It may also be 33 liars, 34 honest members and 33 slow ones, and then the liars chose the total.

## The options

The figures are calculated for 100 members, 200,000 cells and 33 faults.

| Option | Packet, MB | Why it lost |
| --- | --- | --- |
| Packed shares with rungs | 124 | The lowest rung must carry everything |
| Each share in 128 hashed pieces, of which 11 are audited | 20 | It adds a coin, a long decoder and two trips, and liars can still force a new dealing |
| Pedersen commitments to packed shares | 17.5 | Shares move to the curve's field, which takes a second arithmetic and 76 MB at each member to convert back |
| The filer downloads a shared mask | 12.5 | 15 books a second |
| One lattice key that the members share | 10 | Its noise needs a seventh digit, which is outside the standard's table |
| **A lattice key for each book** | **12** | Chosen |

## The cipher

It is the one cipher that this project writes itself, as no library works modulo a power of 65521. A standard prime would need a proof and a conversion across rings.

| On one core of a loaded machine, in a development build | ms |
| --- | --- |
| One product in the ring | 1.40 |
| Its floor: the matrix kernel on as many products of entries, in long rows | 1.08 |
| Preparing a factor | 1.62 |
| Drawing the multipliers of 200,000 cells | 0.94 |
| Drawing their key and noise | 5.9 |
| Encrypting them, or unlocking their total | 63 to 68 |

`cargo run --release -p tidewater-sharing --example cipher` prints these. A number-theoretic transform over other primes takes 0.3 ms before its residues are joined. It would save a member 2 ms for each book, and was not built.

The product is tested against `num-bigint`'s by Kronecker's substitution, at every coefficient and with every kernel. That library was there already, and shares no idea with this code. The sampler's pinned numbers come from OpenSSL's AES.

**A planted sampler with no noise** left the test of sums green, as expected. Four tests failed: the pinned numbers, each block's variance, the distribution, and the noise that a ciphertext has.

## The proof

**The key has six digits.** With two it would have to be bounded and widened, which adds a hop after the cut-off. With six it needs no bound, as any key cancels, and the packet has 2.2 MB more (calculated).

**The cipher's claims wrap the program's statement.** The other way was to give the compiler nodes for the key and the noise. The witness would then draw the noise, from a seed that its caller passes, and every caller for a filer passed zeros.
Known noise gives the key away, and no result would show it. So the prover draws both from the book's nonce, and the compiler knows only that rows have four digits and that totals must be rounded.

**The summary's checks are ordinary linear relations.** The plan was to treat the summary as a shared column with check polynomials. But its values are public, so they can be constants of the statement, and the proof's link did not change.

**The header and the shape keep their encodings.** The pads of a kept night's dealings hash their shape, and those outlast a switch. So the strips are one more section of the header, the cipher is hashed into the challenge, and the shape still encodes a packing of 1.

**A wrong guess: every row without room needs limbs.** With 65,536 seats the cells' total has no room, so the first version cut every cell in two, and the standard packet had 15.1 MB. But that total is only ever needed modulo four digits.
Room matters only where a total is given more digits, which is known once the whole program has its precisions. So the compiler now builds again with limbs for just those rows.

Limbs needed no new hint. The filer supplies quotients by 2^31, so the limbs add up to the row whatever it supplies, and only a loose bound is proven.

## The members

An undo is the book's very packet, with its slips, dealt again from the draft and compared with the header that was sent. An undo without slips would bring a correction from 24 MB to about 18 (calculated), and is not built.

A fold's strips go through the ordinary decoder, at degree t. So a member takes t + 1 rows where κ would do. Among 100 members that is 34 against 32, and among 256 it is 86 against 16.

A member that acked a book and then lost its disk does not rebuild its strip. If the carrier is dead, it could not get its share of the key either. So it counts among the t until that book is folded.

A member unlocks the total only when no book is live. After every fold it would cost 65 ms each time.

## What was measured

Among 100 members the standard book has a width of 2,520, a slip of 240 kB and a packet of under 12 MB, by the compiler's sizes.

One lab night had 16 members, 20,000 cells and 16 filers, of which one cheated. Five members withheld strips and rows. It was exact, the 15 honest filers counted, and a packet had 3.1 MB. The machine was far too loaded for its times to mean anything.

Two models that did not build this have read it. One read the sampler, the product, the statement, the strips, the rounding, the limbs and the fold against the design and its review, and found no leak.
The other read [the changed tests](review-of-release-7.md), and found one that had been deleted with no twin. No human cryptographer has read any of it.

## Planted faults

Each of these was planted by itself, and a test failed.

| Trap | Planted |
| --- | --- |
| The proof | No bound on the noise. No bound on the last part of the limbs. No link from the checks to the rows. A challenge without the strips' digests |
| Secrecy | No noise. One key for all books. One multiplier for all blocks, or for all sessions. No blinding of the key's check. No mask on the lowest digit that rounding opens. A row from a member that lacks a book |
| Exactness | No borrow. A wrong sign in the ring's product. An undo with any digest |
| Progress | A carrier that takes false checks. An ack without a strip, or with an untested one. A test of a rebuilt strip. Strips rebuilt or served before the fold is overdue, or for an acker. No lookout |

The simulator's test of a member that gets no books passed when rebuilding began too early, as that member has no header either. A test of the task now guards that rule.

## The question for 100 machines

One machine cannot run 100 members that take 18 books a second, let alone 150. So these need a machine for each member:

1. Where does a filer's wait go, healthy and when 33 members stall folds, die, return with no disk or sit on packets?
2. How many receipts a second do they give, healthy and with 33 dead, and what does the rota of checks gain?
3. Do 1,000 filers of a million cells get their receipts while 33 members die?

## The rushes on 100 machines

Each machine had four cores, on the standard WAN with 200,000 cells. The builds were optimised, without LTO. Each row is one run, all were exact, and no honest filer was struck or exposed.
The figures before are 0.5.0's from other machines on other days, and the two were not run in turn. A few machines had 35 to 45% of their time stolen by their hosts.

| Rush | Slowest 1% before, s | Now | Must | Goal |
| --- | --- | --- | --- | --- |
| Healthy, 720 filers in 70 s | 21 | 18.8 | 21 | 16, missed |
| 33 stall folds from about 40 s in | 108 | 22.8 | 28 | 20, missed |
| 33 die, and 16 return, half with no disk. 2,200 filers in 140 s | 86 | 29.9 | 38 | 28, missed |
| 33 are lying carriers, and each filer knows all 100 listeners | Not run | 33.2 | 60 | 35 |

| | Before | Now | Must | Goal |
| --- | --- | --- | --- | --- |
| A packet, MB | 17.5 to 124 | 11.9 | 12 | 9.6, missed |
| Receipts a second over the best 30 s, healthy | 140 | 168 | 100 | 170, missed |
| The same with 33 dead | 12, in a thin rush | 106 | 60 | 120, missed |
| After a manual cut-off, healthy, s | 4.9 | 4.9 | 5.5 | 4.0, missed |

**Those two peaks flatter.** Receipts come fold by fold, and under such a queue folds are 5 to 14 s apart, so the best 30 s can hold one fold too many. From the fifth fold to the last full one, the healthy members folded 123 books a second.
With 33 dead it was 66, from the second. So the healthy rate is probably still below 0.5.0's, whose rush had folds 3.5 s apart.

The third question is open, as the time on the machines ran out. On one loaded machine, a cold night of 16 members with 40,000 cells in 10,000 groups, a floor and 24 filers was exact while five members died.
One packet for 1,000,000 cells in 250,000 groups among 100 was dealt and passed its checks. It has 53 MB. On one core of that machine, in a development build, dealing took 28 s and a member's check 0.38 s.
`cargo run --release -p tidewater-sharing --example proof -- 100 1000000 1 250000` repeats that.

### Where the wait goes

These are from the healthy rush. The steps after the upload are medians, from the carriers' debug lines. The floors are those of [the earlier rush](the-rush-at-scale.md#the-floor).

| Step | Floor, s | Typical | Slowest 1% |
| --- | --- | --- | --- |
| TCP, TLS, the offer and the terms | 1.8 | 1.9 | 3.1 |
| Dealing | | 1.2 | 2.5 |
| The upload | 1.9 | 1.9 | 5.4 |
| `Carry` | 1.2 | 1.2 | |
| Slips, strips and acks | 1.8 | 2.1 | |
| The wait for a cut | 1.2 | 1.7 | |
| The fold, and the receipt | 2.1 | 2.3 | |
| The last four together | 6.3 | 7.3 | 8.6 |
| In all | 10.0, and the dealing | 12.1 | 18.8 |

The median machine was a quarter busy, so filers wait for round trips. The slowest are far away, have 20 Mbit/s and deal on a slow machine. To reach 16 s needs a shorter packet or fewer trips, and no faster code.

In the steep rush the median machine was 84% busy, with its tunnel. A member took 20 ms for a book, of which two thirds were computing. The slowest filers there were queued at slow carriers.

When 33 died, the next fold began after 11.5 s in place of 3.5. The return of 16 cost one gap of 9.6 s. From about a minute after the deaths the stock was made anew, and folds went on, 8 to 9 s apart.
The slowest filers of that run came then. Their carriers were mostly the slowest machines, where a book took up to 22 s to be proven. We take it that it waited behind the stock, whose lanes go first. **That is the largest tail left.**

### What was changed

| Change | Why | Gain by itself |
| --- | --- | --- |
| A fold's mask is dealt ahead of the stock | It waited its turn behind every lot, so new stock stopped all folds | Not measured apart. In 0.5.0 the last filers took another minute then |
| A filer asks other listeners whether its book is overdue, by their own books' pace | Each carrier that sat on a packet cost 15 s | Not measured apart. Four liars in a row, which 1% of filers meet, would take 60 s in patience alone |
| Each book has t reserves, who put its check off when they are behind | A quorum's checks prove a book, and all 100 made one | Not measured apart. It can save a third of the checks, or 4 ms a book. The 20 ms that we measured are what was calculated without it, so it may gain nothing |
| A carrier keeps a complete book's ciphertext in memory | The slowest third's requests decoded it again | Not measured |
| The mask is sealed at a quorum, the hearings take 1 s, and the call for a cut goes with the vote on the last fold | The wait for a cut is the step that is furthest from its floor | Healthy folds came every 3.1 s in place of 3.4. We had hoped for 2.7. The first and the third rush above ran without it |

Not built: the sparse gross, an undo without slips, two masks ahead, and only κ rows for a fold. One correction met several lying carriers in a row and took over a minute, as each cost it both packets.

**A wrong run.** The first steep rush had 14,000 filers, and folded about 80 a second. The lab judged a packet's cost by its length, took encrypted ones for cheap, and dealt them on the members' cores. We stopped it, and the lab now knows better.

## The switch from 0.5.0

Packets have changed, so no client of one release can file with members of the other. The wheel has both binaries, and a folder names its own. Three things broke that, and only real processes showed them.

- A new folder could no longer file before the switch. The signed method now begins with a mark of the clients that are served. So a filer knows by a quorum's word that its members are behind, and gives its folder to the other binary.
- 0.5.0 reads no offer without a packing, and it learns from an offer that it is outdated. It waited for ten minutes. The field stays, and is always 0.
- 0.5.0 has no `filer night`, so a folder of its refused that command for ever. This release now runs it in any folder.
