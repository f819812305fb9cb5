# A second reading of release 7's last changes

The reader was a model that wrote none of this code. It read [deposits](deposits.md), [the cheaper secret keys](secret-keys.md#sending-less), the quicker admission, the sooner tunnels,
[the block that waits for an early vote](early-seal.md#clocks-that-differ) and [restless members](slow-members.md). It found no wrong answer, no leak, and nothing that lets two ledgers differ. The verdicts come from reading, except where a test is named.

## What was found

Liars could do two things with answers that they never finish. Both are fixed, and the three new tests failed before. The fixes have had no second reader.

**Two liars could keep a member from a deposit, and so from catching up.** A search drops the largest unfinished answer once all take twice its cap. Two liars say that they hold the deposit, are asked, and each send 0.6 of it.
Every honest answer was then the largest when it reached 0.8, and was dropped. The flaw was in 0.5.0, where it needed a long document and more liars. Deposits brought it within reach, since their cap is their exact length.
The peer that was asked last now keeps its answer. Each drop makes the turns longer, so an honest peer's turn is long enough in the end.

**Liars could fill every member's memory.** That bound held for each search, and nothing bounded the searches. A liar's four deposits of 256 MiB took 1 GiB, or 2 with accomplices, so about eight liars could fill a node of 16 GiB (calculated).
A restored member also fetched all secure deposits at once. Now it fetches those that it awaits 256 MiB at a time, and all deposits' unfinished answers take at most 1 GiB.

| Option for the memory | Verdict |
| --- | --- |
| Ask each peer for one deposit at a time | No. 33 liars would still take 8 GiB |
| Run only a few searches at once | Only for awaited deposits, which have an honest holder. Otherwise liars would hold the places without sending a byte |
| Drop the largest answer of all | No. It has the first flaw again |
| **End the oldest search, and first those with at most t holders** | Built. It then waits for its owner's turn, so liars must keep sending, at the pace of their turns |

## What remains

| Remark | Why it stays |
| --- | --- |
| Steps 1 and 2 of the deposits' argument pass over a holder that loses its disk *before* the deposit is secure. It is caught up without the tables, and its word still counts. If every honest holder does so in turn before the next one has fetched, a liar's word can make a deposit secure that no honest member has. They then report that they lack tables, until the order is changed or its bank is removed | It takes t+1 restores within the time of a fetch, and stops no night. A fix needs a vote that takes a word back. [That has since been built](deposits.md#safety) |
| Many liars that keep sending can make the first fetches of an honest bank's long tables start again and again | That ends once over t members hold them, and the bank is told meanwhile that its order is not secure |
| A start reads every deposit in one turn, to find damage. Liars can make that 1 GiB each | It costs only time. It was not measured |
| The tests of slow members compare receipts, and the time from the seal to the result. They leave out the wait for the seal | The limits state that wait |

## Verdicts

| Subject | Verdict |
| --- | --- |
| Rosters that grow or shrink | A deposit stays secure only with more holders than the old t, or a quorum of the new roster. Either has an honest one. After a roster has grown, a second change that comes before newcomers have fetched can end the wait, but drops no document, and the deposit becomes secure again |
| A name that returns, or a new key | A bank that leaves loses its orders, its deposits and its word in the same step. One that keeps its name keeps its word, and waits if it lacks the tables |
| The switch | The conversion from release 6 adds no deposits, and cannot fail. The first roster sets t. Release 7's state has the deposits, so the next release must convert them |
| A restored owner | Its deposit is in the ledger, so it states nothing again. If it lost its disk before that vote, its order had not been reported as secure |
| A liar beside an honest owner | It can neither name another owner, nor end a shared deposit, nor spend another bank's room. Its false length makes a deposit of its own |
| Changes of roster and upgrades | Neither waits for a deposit |
| The lasting state | A bank has at most eight deposits, each with at most n names of owners and holders. Among 100 banks with names of 20 bytes that is under 2 MB (calculated) |
| One point fewer | The polynomials that pass up and down have a degree below their number of points, also in the ordered pass. The points are among the earlier ones, so nothing that is inverted can be zero |
| Counts as polynomials | They are right only within the count's range. That follows from each bank's proof that its keys rise, and blank rows count as zero. They open only what products do |
| Narrow leaves modulo 2^61−1 | The mask is made by the same recipe as a wide one, and is uniform. A narrow top leaf takes a shorter step there, so no range loses its room. The test of a lot's privacy leaves out both kinds of digit in this field |
| Collisions | The keys' numbers and the inverse's two masks are unchanged, and so are both bounds |
| Other programs | Every change needs secret keys, or a tested value without a range, which only `matched` has. So the clearing night and the programs of release 6 deal and open what they did, and `REVISION` stays |
| Admission | Hashes that differ prove that the labels do, and equal ones lead to the exact test. It accepts the same jobs, and names the same first fault |
| Tunnels | Only the time of the first call at a door changes |
| The block that waits | No vote comes sooner, and the lead is at most 0.9 s. Only the party's own engine can ask for the wait, which is at most 0.34 s before a timed cut-off, and 0.4 s for a block whatever the clock does |
| Restless members | The number of seeded parties still follows from the dealing's shape. A liar that breaks its links gains only what being late gave it. Liars that trickle their dealings can make a restless member wait once for each of their steps in a lot, until one wait runs out. The new field is in a table that ends with its epoch |

## Changed tests

| Test | Verdict |
| --- | --- |
| Deposits | As strict or stricter. The three that were expected to fail now pass with tighter claims. That of a liar's word on short tables has a successor, in which the ledger refuses the word |
| The count of holders | It now has 8 and 100 banks in place of 32. The border between polynomial and comparison has moved to a test of its own, which tries every value on both sides of it |
| Uniform openings | The merged function has each check of both copies, with the same figures and seeds |
| The seal's hops, and the lead | The earlier cases run as they did. The cap of the lead is pinned at its new value |
| Slow members | The file had only a measurement before |

## Not read

The lab's check of several hosts, the Fourier transform that moved to the algebra crate, the golden files, the process tests' helpers, and how records travel to a new roster. The reader did not derive the estimates of bytes again, and ran no real processes.
