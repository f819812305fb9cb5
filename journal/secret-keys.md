# Secret keys

## The problem

Every name had to stand in a public catalogue. So prime brokers could not find a client that is large at three of them, and lenders could not find an invoice that is financed twice. Models that played those users wrote the jobs with public slots, and found that a slot either shows the name or collides.

## The options

These are a calculator's figures, in GB for one node among 100 banks, for totals by key and one comparison. Only the first was built.

| Method | 1,000 rows a bank | 10,000 | Layers at 1,000 | Why it lost |
| --- | --- | --- | --- | --- |
| **A product tree** | **3.5** | **38** | **82** | |
| All pairs | 12,000 | | 5 | It is quadratic. |
| Banks sort, and Batcher's network merges | 14 | 184 | 510 | It is exact and leaks nothing, but costs four times as much. |
| t+1 banks shuffle, then quicksort | 17 | 200 | 2,400 | It takes 34 switching networks in a row. |
| The same with a radix sort | 170 | 2,000 | 34,000 | It takes 30 shuffles. |
| Random switches, then open a tag of each key | 1.6 | 17 | 216 | It shows how many keys have 1, 2, 3… holders, and no proof says that so few layers mix. |
| An oblivious PRF, then a dense night over the tags | 1.0 | 10 | 85 | It takes two sessions, and shows the size of the union. |
| Hashed buckets | 42 | 415 | 8 | An error of 2^-40 takes 58 buckets a key, and a liar can jam a chosen key. |
| Only the product's derivative | 1.3 | 12 | 42 | It tells only whether a key has a second holder. |

The polynomials come from Kissner and Song's over-threshold union, which gives the keys to everyone and has no amounts. The tree needs no new item of stock and no change in the engine. It adds one linear operation and one gate.
The clearing night's 200,000 rows would take 860 GB, so that job keeps its catalogue.

## What the first design got wrong

A second model reviewed the design and its trial.

| Flaw | Shown by | Now |
| --- | --- | --- |
| A book with two keys of one hash was refused, so a customer could shut a bank out | One core found such a pair in five minutes | Both rows are set aside, and the hash is salted for one night. Keys of 120 bits would double the bytes |
| The example matched signed amounts | One liar listed the others' clients, and hid true breaches | The programs that ship match flags, and a signed total gets a warning |
| A hidden output gave each bank its keys' numbers back | Whoever reads a stored result could guess them one by one | It gives one digest, and the bank brings its book |
| A zero mask in an inverse | One planted zero made every total wrong | Two masks. The plan for mules still sends 3.5 GB |
| `rank`, `cumsum`, `swap` and maps along `bank` mixed unrelated rows | A rank showed how many keys the others had | One check, in the function that stacks a value for such a move |
| Reports' tags came from a lasting secret | Its later holder could prove who wrote each | A seed for one session |

## Choices in building it

- **The keys are the last figures, and no declared input.** As an input they would have had to be hidden from every reader of files and layouts.
- **The bank files the digest of its list.** A weighted sum in the circuit needs no figure, but a short list falls to a search from both ends. The book's own commitment needs no output, but its opening can be lost while the result is not.
- **The node labels the rows,** and not each client. It has the standing order's layout, and the command, the API and Python then share one piece of code. It also signs the labelled table, so that `verify` takes such a folder.
- **Wrong check digits refuse the book, and a collision does not.** Setting a misspelt row aside by default would give the right spelling a wrong total. A bank can mend a misspelling, and cannot mend a collision.
- **A row that says `Total` is no key.** With a catalogue it is an unknown label. Here it would have matched at every bank, as would `4711.0` with `47110` once signs are dropped.
- **`cumsum` doubles sums from the far end.** Shifting towards the end takes a list of positions for each step, and shifting back needs none.

## Quiet summaries

A count of defaults was warned of as "may not be aggregated", since a cascade weights banks by other banks' figures. Dropping that mark from every flag was wrong: flags along an axis spell an amount out, as in `max(x, bank) > index(bin)`.
So the mark stays on values, and only an output of one flag or small count for each recipient loses the warning, if nothing tells banks apart by name. A private flag that an input over `peer` aims at a chosen bank keeps it.
The median, the top share and the cover-two fund keep theirs too, since each can be one bank's figure.

## A small count is a polynomial

Ten banks with 10,000 clients each first ran on one busy machine over the standard WAN, and were exact against a dictionary. `explain` gave 3.7 GB a node, and the mean was 3.62. But the nearest nodes sent up to 4.17 GB and the farthest 2.63, which the estimate does not show.

A sixth of those bytes compared a count from 0 to 10 under a mask of 61 bits. On so few values the test is a polynomial, of nine products. That change alone took the estimate to 3.0 GB, and from 82 layers to 84. The same books then took 2.90 GB on average, and 3.52 at most.
Among 100 banks the powers would take seven layers in place of three, so at first the comparison stayed from 33 banks on. That was [the wrong choice](#sending-less).

## Reading reports

The first decoder took 19 s for 4,100 reports, and 69 s on a busy machine. Nearly all of that was `nmod_poly.roots`. The same library's `fmpz_mod_poly.roots` takes 3 s of processor time, beside 1 s for Newton's identities.

## Among 100 machines

Only separate machines can hold 100 nodes of this size, so the question was whether these jobs are exact and quick there. Each ran on the standard WAN, at 62d4f649d.

| Job | In all, s | The target, s | The mean node sent, GB | Checked |
| --- | --- | --- | --- | --- |
| `mules`, 1,000 keys a bank | 105 | 180. The goal of 90 is missed | 3.75 | All 100 banks' tables, against a dictionary |
| The same with `wan-faulty` | 136 | 600, and 240 as the goal | 5.05 | All 83 honest banks' tables, likewise |
| 4,100 reports, twice | 14.3 and 13.7 | 60 with decoding, and 30 as the goal | | Only against the same circuit in cleartext. The machines lacked the decoder's library |

## Sending less

The estimate of bytes [then became truer](bytes-of-the-register.md), and missed three targets. `mules` took 3.8 GB where 3.7 were asked, 10,000 clients 41 where 40 were, and ranks in 50 of 2,000 groups 1.24 where 1.2 were. Nobody had seen the last, as no test pinned it.

Figures are for one node among 100 banks. They are `explain`'s (e), whose constants did not change, or calculated (c) or measured (m). A row of `mules` took 37.8 kB, at about 87 bytes a triple.

| Part | kB for a row | Why |
| --- | --- | --- |
| Comparing the count with 3 | 8.9 (e) | A mask of 61 bits, with 165 products for its tables, to test a number below 101 |
| The test for zero | 7.3 (c) | The same mask |
| The trees and their passes, and the books | 21.6 (c) | 13 products at each of 17 levels, and more near the leaves |

| Change | Saves by itself, kB for a row | Layers |
| --- | --- | --- |
| **The count as a polynomial,** by Paterson and Stockmeyer's method. Degree 100 takes 22 products, where all powers would take 99 | 7.0 (e) | +5 |
| **Narrow leaves in the test for zero,** joined in one level | 2.4 (c) | −1 |
| **Narrow leaves in a comparison** of amounts | 2.0 (e), where there is one | 0 |
| **One point fewer** in each pass. Its polynomials lack one row's factor | 0.8 (c) | 0 |
| **The top siblings times the weights,** before the second tree is there | 0 | −1 |

| Program (e) | Before | After | Target and goal |
| --- | --- | --- | --- |
| `mules`, 1,000 rows | 3.78 GB, 82 layers | **2.76 GB, 85** | 3.7 and 3.4 GB, 85 layers |
| `large-clients`, 10,000 rows | 40.4 GB, 94 layers, 3.8 GB of memory | **30.2 GB, 97, 3.7** | 40 and 38 GB, 100 layers, 5 GB |
| The size of a signed total against a limit, 10,000 rows | 41.9 GB, 94 layers, 4.0 GB of memory | **37.4 GB, 93, 4.0** | The same |
| Ranks in 50 of 2,000 groups | 1.24 GB, 8 layers | **0.99 GB, 11** | 1.2 GB. The goal of 0.9 is missed |

The ranks needed only another text. The compiler took a sum over 2,000 chosen groups for 2,000 times the gross, which is five digits. A `min` with the gross costs 5,000 comparisons, and takes a digit off 247,500. That pays only where the pairs are many: on real nodes the mean fell from 152 to 133 MiB among 25 banks with 100 groups ranked, but rose from 87 to 101 among seven with 1,000 (m). By `explain` the two meet at about 11 banks.

Real nodes ran the old and the new code on the standard WAN, with 1,000 keys at each of seven banks (m). Each run was exact against a dictionary. The second program tests 14 times the count against 42, which has the degree that a count among 98 banks has.

| MiB that the mean node sent, and the busiest | Old | New |
| --- | --- | --- |
| `mules`, twice | 211 and 275; 212 and 274 | 192 and 253; 192 and 254 |
| The same with a range of 0 to 98 | 268 and 338 | 209 and 277 |

Ten banks with 10,000 clients each then ran once more on one busy machine, over the standard WAN and with `--lean`. They were exact against a dictionary. The mean node sent 2.46 GB and the busiest 2.91, where they had sent 2.90 and 3.52, and 4 are allowed (m).

The example `keys`, with 10,000 rows at each of 100 banks, took 80 s of one processor in the tests' profile, with the making of its books and stock (m). So its gates are within the target of 90 s. The goal of 45 is not shown, as no optimised build was timed.

**Wrong guesses.**

- We expected the polynomial to add four layers. It adds five, as the comparison had joined `flagged and` into its last round for nothing. That is why the last change was needed.
- Narrow leaves had never been compared modulo 2^61−1. One of them lies across two words of 16 bits, which the look-up refused.
- We first tried 34 banks with 60 keys each, and the new code sent more: 205 MiB against 183, where `explain` gives 168 and 191. So few rows were a poor test. By `explain`, three fifths of their bytes are steps that go whole, which nodes choose by the delays that they see, and the new run took twice as long on a busier machine. Until the stock was full the new nodes had sent about 35 MB, and the old ones 50.

**What lost.** None of these was built.

| Idea | Why not |
| --- | --- |
| A gate that opens the count under a mask with 100 powers | It takes one round, but about 2.7 kB in place of 1.8 (c), and is a new gate |
| A mask of bare bits for the test for zero, which counts those that differ | It saves about 2 kB more (c), for a new item of stock |
| Fermat's power as the test for zero | It saves under 1 kB more, for 65 more layers (c) |
| Order only the banks, and not the rows within one, whose keys differ anyway | It saves up to 2.6 kB (c). But the tree must then follow the banks, which adds a level at 10,000 rows, and blank rows need a case of their own |
| One mask for the weights that go to both children | It saves about 2 kB (c), but a plan has only one kind of bundle, and that serves the siblings |
| Teach the compiler that a sum of chosen entries is within their gross | It changes the circuits of released programs, for what one `min` gives |
