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
