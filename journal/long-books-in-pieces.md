# Long books travel in pieces

> **Since then.** Exposures save nothing, repairs go in stages, and [approval asks less](reserve-of-long-books.md).

## The problem

Only members' books took memory that grows with banks times cells. Among 100 members, one Δ of a book of 4 million cells has 34 MB. A dealer held all 67, and a receiver asked all dealers for a whole Δ at once.
A dispersal encoded up to 33 of them together, and a repair or an exposure gathered up to 99 whole answers.

## The decision

A book whose shares take over 4 MiB is *long*, and its Δ travel in pieces of 1 MiB. [The protocol](../docs/internals/protocol-sharing.md#long-books) has the rules. Lots, filers' books and shorter books deal exactly as before.

**The header has no new field.** Its digest of a long Δ is the digest of the list of the pieces' digests. Encrypted filers' books will need a digest of each member's strip before the first challenge.
That is a list of its own beside the roots, which is empty for any other dealing, so neither change touches the other's part of the header.

| Choice | Why | What lost |
| --- | --- | --- |
| A long Δ is encoded as its pieces, one after another | A piece is then a slice of the Δ, of its blob and of its stored form. Only `Key::read` and `Shape::encode` know of it | Keeping the columns' encoding. A column is stored digit by digit, so every cut and join would gather |
| The old requests return the list, and one new request returns a piece | The list travels ahead of the log, and the handling of drafts and refusals stays | A second set of requests for long books |
| The dealer computes each piece again | It costs 0.26 s for one member's million cells, and no disk | Spooling the Δ, which doubles the books' disk |
| The dealer's own check keeps only the sum of all Δ | The check is linear | A second pass over all pieces |
| A first request for a piece is free, but a turn does at most 256 MiB of such work | The budget for repeats would let 7.5 MB a second leave among 100 | No cap, with which 66 askers could hold a turn for two seconds (calculated) |
| The list is the mark that a Δ has passed its check | Pieces alone then never count, and an exposure needs the list anyway | Joining the pieces into one stored value, which writes every book twice |
| A long book's fragments are asked for one by one | The dealer holds only a few blobs at a time. The old request counts as a repeat for each batch, and the waits before 11 batches add up to 100 s | |
| A repair waits while pieces come, but at most four times as long as the party's own link needs for all books | Otherwise a dealer could put it off by 40 s for each piece | |
| Exposures and hearings keep Δ on the disk | Only t+1 honest holders are certain, so each Δ must pass the header's check whole. Decoding piece by piece would need 2t+1 | |

## Figures

These are of development builds, on a machine with ten times as many busy threads as cores. So memory and bytes mean more than times.

| `examples/book.rs`: one book of a million cells among 100, on one core | Whole | In pieces |
| --- | --- | --- |
| The process's peak, of which the compiled job is 146 MB | 1,048 MB | 458 MB |
| Proving and dealing, s of CPU | 14.2 | 14.7 |
| The dealer's own check, s of CPU | 1.8 | 1.5 |

| `lab night --generate 800000 --banks 4 --limits-times 20 --seed 1`, one run each, both exact | 0.5.0, a release build | In pieces, a development build |
| --- | --- | --- |
| The largest node's memory; its disk, MiB | 2,132; 1,952 | 2,074; 1,880 |
| The mean node's bytes sent, MiB | 2,104 | 2,336 |
| Its CPU, s | 45 | 66 |

Among four members the stock sets the peak, so this shows only that pieces work on real nodes. The further 11% of bytes was noise, and not pieces. The same pair again, on a machine as starved, sent 2,415 MiB with 0.5.0 and 1,897 in pieces.
A node's whole book is under 1% of that. The likely cause of the spread is stock that starved nodes make again, which was not traced.

| Seven banks on one busy machine, cold, a development build, one run each, all exact | After the cut-off, s | Sent, MiB | Memory, MiB | Disk, MiB |
| --- | --- | --- | --- | --- |
| 160,000 cells in 40,000 groups, with no floor | 8 | 1,236 | 1,432 | 1,170 |
| 1,000,000 cells in 250,000 groups, with a floor | 28 | 3,596 | 2,438 | 2,258 |
| The same, with an inconsistent dealer, and a disk that is emptied after its bank's receipt | 42 | 4,331 | 2,332 | 2,187 |
| 4,000,000 cells in 1,000,000 groups, with a floor and the same faults, on the least window | 342 | 17,112 | 4,771 | 5,258 |

## What approval asks

A credit register's Δ has about 72 MiB among 100 members, so the disk is best counted in those. A healthy night uses 67.

| Δ on one of 100 nodes | Before | First try | Now | The bound |
| --- | --- | --- | --- | --- |
| Accepted books, with the fragments of t members' shares | 213 | 197 | 197 | The store adds next to nothing to a piece, so the twelfth went |
| Pending corrections, before the seal | 213 | 81 | 73 | The ledger takes t+4, and first took t+8 |
| Or one exposure, after it, beside the wires | Not counted | 67 | 67 | Only unseeded holders have a Δ |
| Hearings | Not counted | 34 | 2 | See below |
| Two repairs' lots | Not counted | 6 | 6 | |

The first try asked 26 GiB in all, and a machine with a disk of 32 GiB has only 23.5 free. It gave each liar a place to stall a hearing in, and one more. But a complete book has a blob for every unseeded complainer, so it can be judged with no complainer's help.
A download only convicts a cheat sooner, and two places do for that.

| Idea | Why not |
| --- | --- |
| Count on being seeded in a third of the books | The seeds go to slow members first, so liars can keep a node unseeded. With a margin for bad luck it saves 17 Δ |
| Download only t+1 holders' Δ in an exposure, and widen on a stall | It halves the usual traffic. But liars can still fill t piles, so the reserve stays unless piles are evicted |
| Check a Δ as its pieces stream by, and keep none | It would free the room for exposures, at twice their traffic. The room for corrections is as large, so it gains little alone |

For memory, approval asked twice the estimate. With long books it asks a quarter more than the estimate, the lots again, and one dispersal and one recovery. For the register among 100 that is 13.2 GiB with the links' allowance, of which the estimate is 6.5.

Writing the test of the hearings' places found an older bug. Judges ask every complainer of one dealing the same question, and the first hearing took and dropped all the answers. So a liar that complained and stalled hid the evidence of later complainers, until their blobs came.

## The traps

Each of these changes was made to the code, and the tests beside it then failed.

| Change | What failed |
| --- | --- |
| A miscomputed piece leaves; a list is not compared with the header; a piece is free after the ack | One test each in `avss/dealer/long.rs` |
| A restarted dealer says that its figures are lost | One there, and `a_dealer_that_restarts_in_mid_book_…` |
| Saved pieces pass for a checked Δ; a repair starts while pieces come | One each in `avss/tests/receiver/long.rs` |
| A party that pulls is not waited for; or is waited for without end | `avss/tests/dealer/long.rs` |
| A turn computes any number of pieces | `a_turn_computes_only_so_many_heavy_answers_…` |
| Every piece of a repair takes the first piece's masks, on both sides | The simulator's check of masks, although the shares come out right |
| Corrections have no cap | The ledger's test, and the simulator's on the least disk |

## Wrong guesses

- The size of a piece was first hashed into the dealing's context. That context also draws the lottery of seeded parties, so it now goes into the binding alone.
- A thin link was expected to finish a long book as early as a short one. It finishes the whole as early, but its quorum comes later: pieces are asked for after the slips, and so queue behind all of those.
  In the simulator a slip is ten times as long as the Δ, and the quorum came only at the end. A real long book's slips are the smaller part.
- Two tests of nights that wait for disk expect every book to count although the seal is overdue, and count a running night's books twice. Whole books complete in one commit, and so pass. Long ones complete apart,
  and one that has no receipt yet is left out. No promise of the simulator broke. Those tests now pin short books, and nothing tests that case with long ones.
- Two tests of seeds failed when pieces came, and were taken for broken promises. Neither was. Each demanded a rare path that its seeds had reached by luck.

## Not done

No test has nights wait for disk with long books and an overdue seal. The limits on a catalogue's entries and on a file were not raised, so 16 million cells are still refused.
