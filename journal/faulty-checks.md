# A node whose own check is wrong

> **Since then.** The rule for complaints holds. Nobody raises the rulebook's `REVISION` any more, as it
> [hashes the recorded ledgers](upgrade-path.md). A dealer now [checks its dealings for lots too](bugs/core-K22-faulty-processor-convicts-its-bank.md).

**Problem.** A complaint publishes the complainer's share before anyone has judged it. A review by a model gave one of seven
parties a check that always failed, and two others then read all four honest books. Another release or a bad kernel
does the same.

**Options.**

| Option | What it leaves |
| --- | --- |
| Complain about at most t dealers, after a grace | Banks file minutes apart, so the first complaint leaves alone and opens one book |
| One complaint at a time, until one is upheld | The same first book, and t cheats cost t times two trips through the log |
| Complain only once the check has passed for t other dealers' dealings of the same shape | Nothing, unless liars know the fault and craft dealings that pass it |

We took the third, with the count and a grace of 0.25 s behind it. It needs no timer. The threshold is t and not t+1
because a sealed set of n−t may hold t cheats, the victim itself, and only t honest others.

A failed check is repeated on the portable kernel. A node halts if the two disagree, if it fails a dealing that it has
acked, or if a check fails after a complaint of its own was rejected. It does not halt merely for being a rejected
complainer: that lasts as long as the roster, and a mended node could never return.

**The handshake** carries a digest of the sizes and of a rehearsed dealing and lot, run on the node's own kernels. A
version number would have to be remembered. The rehearsal stops at the cutting of a lot, so a later rule still needs
`REVISION` raised; the recorded vote trace is what shows that one has changed.

**The dealer's own check** adds up all n parties' shares and checks the sum once, as the check is linear and a fault is
no adversary. At 100 banks and the default level it takes 0.15 CPU-s, against 0.28 for all n checks and 0.49 for the
dealing (one thread of a busy machine). Lots were left unchecked then, since a bad one costs a conviction but shows no book.

**Found on the way.** A test changed a dealer's saved figures and expected its dispersal to be refused. Instead the
restarted dealer dealt again from the same seed, which uses the pads twice and shows the difference of the two books. It
now compares the new header with the saved digest, and halts.
