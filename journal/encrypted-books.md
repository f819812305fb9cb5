# Encrypted books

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

A member unlocks the total only when no book is live. After every fold it would cost 65 ms each time.

## What was measured

Among 100 members the standard book has a width of 2,520, a slip of 240 kB and a packet of under 12 MB, by the compiler's sizes.

One lab night had 16 members, 20,000 cells and 16 filers, of which one cheated. Five members withheld strips and rows. It was exact, the 15 honest filers counted, and a packet had 3.1 MB. The machine was far too loaded for its times to mean anything.
The rushes on 100 machines have not been run, and nobody who did not build this has read it yet.

## The question for 100 machines

One machine cannot run 100 members that take 18 books a second, let alone 150. So these need a machine for each member:

1. Where does a filer's wait go, healthy and when 33 members stall folds, die, return with no disk or sit on packets?
2. How many receipts a second do they give, healthy and with 33 dead, and what does the rota of checks gain?
3. Do 1,000 filers of a million cells get their receipts while 33 members die?
