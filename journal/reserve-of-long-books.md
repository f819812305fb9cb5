# The reserve for long books

## The problem

Approval asked 23.0 GiB of disk for a register among 100 members, and 24.1 with a reader. The target's machines have 23.5 free. The figure was also untrue: liars could leave repairs' lots open beyond it, which was known issue 160.

A *Δ* is one member's shares of one book. It had 72 MiB, and has 65 since the gates [send fewer bytes](bytes-of-the-register.md). All figures for 100 members here are calculated.

| Δ on one of 100 nodes | Before | Now | What changed |
| --- | --- | --- | --- |
| Accepted books, with t members' fragments | 197 | 197 | |
| Pending corrections | 73 | 37 | A draft and its correction share t blobs |
| Or an exposure | 67 | 0 | It saves nothing |
| Hearings | 2 | 2 | |
| Repairs: reserved; what liars could take | 6; about 190 | 6; 6 | Stages |

| What approval asks, GiB | With a floor | With a publisher and a reader too |
| --- | --- | --- |
| Before | 23.0 | 24.2 |
| With the shorter Δ alone, on the least window | about 20.7 | about 22.2 |
| With shared blobs and no exposures | about 18.2 | about 19.6 |
| With a least window that borrows | 18.0 | 18.0 |

A night takes up to 18 GiB by itself, and borrows the rest of its window. All the stock that is sure to be used is still made ahead: 1,297 MiB with a floor, and 2,461 without.

## Repairs

The test of the register [had four ways out](test-of-the-register.md), and thought it best to keep only the extracted masks. That was a wrong guess. It leaves one Δ for each liar and all the lots' fragments, which is 130 Δ.

A lot now masks only a (t+2)th of a long book, and t+2 may be open. That needs no timer, and liars can block nobody. The price is trips: among 100, a repair has 34 stages of a few seconds each, where it took about 75 s (calculated). Two lots are dealt at once as before, so liars that ask for repairs can make each stage wait. A member that needs a repair counts as a fault until it has it, so no night waits for that unless over t are faulty.

Open lots of short books had no reserve at all. They now share one batch, and that is reserved. Reserving all of it more than doubled what a small night among four is charged, and six tests with budgets of a few MiB failed. So the first 64 MiB are left to a node's slack. That is a hole of that size in the bound.

## Corrections

Each of t liars can keep a correction pending, with t blobs. No rule can evict them without a timer that would also hit a slow honest bank.

| Option | Verdict |
| --- | --- |
| Fewer places, and t+1 votes evict the oldest | No. Liars could then keep a bank on a thin link from ever correcting |
| Charge books by what they really take | No. Early in a night all unfiled books count whole, so liars would hold every place |
| **A draft and its correction have t blobs together** | Built. The correction seeds the draft's holdouts, so no faulty party needs two blobs |

Two cases needed care. A party that has repaired its shares never acks, and so would hold a blob for good. It now rebuilds its blob, and asks for no repair. And a correction that was proven before its draft was dispersed may have the wrong seeds. If it runs out of blobs it is dealt again.

## Exposures

| Option | Verdict |
| --- | --- |
| Keep t+1 piles and a few spares, and evict those that stall | No. It still takes 38 Δ, and needs timers |
| **Check each Δ as it passes, and fetch the good ones again** | Built. It takes no disk, and up to twice the traffic |

The first version hung in the simulator, although its unit test passed. A peer that has answered a request is not asked again until a turn has not named it, and the second pass named it at once.

## The window

A window could borrow only the room for corrections. It may now take three quarters of that and of the room for fragments, which healthy nights do not use either. The ledger counts both, and narrows the window when they pass what the terms name. For the register that is 3,554 fragments, where a correction counts 34. Liars that ack nothing cause up to 3,300, so they alone no longer narrow it. With a reader it is 2,717.

With a reader even the least window must borrow. A session that has to give that back makes no stock until its seal.

The simulator runs a narrowing on the least disk while liars ack nothing and all correct. That test is not sharp: its peak is half of the bound, since real seeds and repairs leave much of the reserve unused. The ledger's own tests pin the moment of the narrowing. No real nodes have narrowed a window.

## Memory

The estimate let a wide window have 2,304 MiB of lots in the making, but the ledger allows a cold session 1,536. With a publisher and a reader approval asked 15.7 GiB, which a machine of 16 GiB may not have. It now asks 14.8.

## Not done

Records, deposits and publications are in no reserve, and liars can fill their caps.
