# Long books travel in pieces

## The problem

Only members' books took memory that grows with banks times cells. Among 100 members, one Δ of a book of 4 million cells has 34 MB. A dealer held all 67, and a receiver asked all dealers for a whole Δ at once.
A dispersal encoded up to 33 of them together, and a repair or an exposure gathered up to 99 whole answers.

## The decision

A book whose shares take over 4 MiB is *long*, and its Δ travel in pieces of 1 MiB. [The protocol](../docs/protocol-sharing.md#long-books) has the rules. Lots, filers' books and shorter books deal exactly as before.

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

Among four members the stock sets the peak, so this shows only that pieces work on real nodes. The cause of the further 11% of bytes is not known. Pieces add under 0.01% to a book, and starved nodes resend and make stock again.
Nothing has measured a receiver's memory among many members.

## Wrong guesses

- The size of a piece was first hashed into the dealing's context. That context also draws the lottery of seeded parties, so it now goes into the binding alone.
- A thin link was expected to finish a long book as early as a short one. It finishes the whole as early, but its quorum comes later: pieces are asked for after the slips, and so queue behind all of those.
  In the simulator a slip is ten times as long as the Δ, and the quorum came only at the end. A real long book's slips are the smaller part.
- Two tests of nights that wait for disk expect every book to count although the seal is overdue, and count a running night's books twice. Whole books complete in one commit, and so pass. Long ones complete apart,
  and one that has no receipt yet is left out. No promise of the simulator broke. Those tests now pin short books, and nothing tests that case with long ones.

## Not done

The estimates of memory and disk do not know of pieces yet. So approval still asks for the memory of whole books, and reserves no disk for the piles of hearings and exposures.
