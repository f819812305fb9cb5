# Books before stock

> **Since then.** Every session's turns are bounded, and [a late book goes ahead of other banks' books too](work-that-still-counts.md).

Marks: **(m)** is measured, and **(c)** is calculated.

## The problem

In three [runs among 100 machines](where-the-time-goes.md#with-the-cap), one bank had no receipt after six to nine minutes. Its engine spent its turns on lots.
The same thread also held the healthy machines back: it was busy for 77% of the books' phase, while a node used half of its cores.

## The cause

A turn did all that could be done for every lot, and then computed up to 30 pieces of the bank's own book. A register's book has 4,800 pieces among 100, so it needed 160 turns.
On a machine with one core of four, turns took up to 4.4 s (m, among seven). At 3.4 s a turn, 160 turns are nine minutes (c).

- **No quorum could end it.** Only the dealer has the pieces, and it serves all askers abreast, so no unseeded party can ack until nearly all have left. A dispersal follows the quorum, and is the dealer's work too.
- **Head starts and first lots for all dealers changed nothing in that.** The first run had neither, and its slowest bank was 139 s behind all others. We did not run them apart, and they do keep lots coming for longer.
- **Long turns fed themselves.** A wait starts at a turn's beginning, and the request leaves at its end. So after a turn of 3 s a member would rebuild products that were on their way. And a book whose check had waited for 40 s counted as missing, which called for a repair.
  We found both by reading, and a test shows the second.
- **The proof is late too.** That was a surprise. Among seven the pieces are few, and the slow bank spent about 90 s on a proof of 50 s of CPU, as the stock took the rest of its core.

## The decision

| Change | Why |
| --- | --- |
| Pieces are computed as chores | The book's pace no longer hangs on the length of a turn. Askers of the same piece share most of its work |
| Long books' slips and Δ are checked as chores, two at a time for the register | A slip took 0.63 s of the engine's thread (m), which is 63 s among 100 (c) |
| Those checks have a pool of threads of their own | A thread that waits takes up any task of its pool, so a proof would wait behind a hundred slips |
| A turn takes 32 MiB of steps of lots in flight, and as much of decided ones | Turns stay short however far behind a member is |
| No step is taken while the bank's pieces have been in the making for 3 s, or its proof takes half as long again as those of t+1 others | A healthy machine meets neither, and goes on with the stock while it proves |
| Decided lots go before those in flight | See the wrong guess below |
| No repair is asked for shares that only await their check | A repair costs every member a lot as long as a book |

Nights with short books take their turns as before.

| Option | Why not |
| --- | --- |
| Leave lots alone whenever a peer asks for a piece | All members would do so, at different times. Each lot would then be sealed without some dealers and closed without some kings, which costs bytes. Not built |
| More pieces in a turn | The last change did that, from 7 to 30. It lengthens every turn, and any number is too small for some machine |
| Leave lots alone during the whole proof | The links would idle for a sixth of the night. Not built |
| Lower the priority of the stock's threads | The engine's thread is one of them, and it also sends the pieces |

## Measured

Seven machines of four cores ran the register's night with a floor, on the standard WAN, before cold plans had [cheaper gates](bytes-of-the-register.md). Each column is one run, and all were exact.
The runs were on two sets of machines, A and B. The wait for pieces was then 2 s.

| One bank has one core | Before (A) | The first build (A) | Now (B) |
| --- | --- | --- | --- |
| Its receipt, s | 111 | 125 | 86 |
| Its longest turn after the approval, s | 4.4 | 5.5 | 3.1 |
| Its memory, GB | 5.6 | 6.7 | 5.2 |
| The night in all; after the cut-off, s | 226; 54 | 221; 58 | 215; 54 |
| The mean node sent, GB | 14.8 | 14.2 | 14.0 |

| No bank is slow | Before (B) | Now (B) |
| --- | --- | --- |
| The slowest receipt, s | 48 | 39 |
| The night in all; after the cut-off, s | 194; 56 | 187; 55 |
| The mean node sent, GB | 13.1 | 12.7 |

Seven members cannot show the nine minutes, as the work on pieces grows with the square of their number. Among seven it was 0.3 s of the engine's thread (m), and among 100 it is about 50 s (c).
In the simulator, with 16 members and one whose turns take 5 s, a book five times as long put its receipt off from 56 to 206 s. Now it adds under 15 s, which a test requires.
Pieces and slips together are about 110 s less on a thread that was busy for 140 s of the books' phase (c). Reading a book's shares into the totals stays there, and took only 0.03 s a book.

## Fewer saved wires

A cold session saved its wires at every checkpoint, since only then can it erase stock. Now a window that is wider than the least leaves an eighth of its further room to used stock, and the wires are saved when that is full.
The ledger makes that much less ahead once the first checkpoint has passed, so the disk holds no more than before.

Among seven, encoding the wires fell from 2.4 to 1.1 s of the engine's thread, and the wait for the disk from 4 to 2% of the evaluation (m). The time after the cut-off did not change, as that night waits for the screens' stock for over a third of it.

We did not ship several steps in flight. Eight full ones hold up to 1 GiB of stock, which a window that has [given its disk back](../docs/internals/protocol-evaluation.md#a-borrowed-window) has no room for, and the pace cannot change within a session.
Each layer of the light gates would also wait behind eight steps in place of one. So the screen that needs the most stock would be counted later, and its lots are what the cells now hide. That is reasoning, and not a measurement.

## A wrong guess

The first build only bounded each turn's steps, and computed pieces and checks beside them. Its slow bank was later than before, and took 1.1 GB more memory (m).
It had three pools of threads on its one core, so its proof got less of that. And short turns let it take up every new lot, which it then could not finish. Long turns had shed that load by accident.
