# A test of the register's night

> **Since then.** Open repairs are [bounded in another way](reserve-of-long-books.md#repairs).

A model that wrote none of this code read parts of [long books](long-books-in-pieces.md) and [screens](screens.md), and ran two series on real nodes. The machine was starved, so no time is given.

## The reading

| Claim | Verdict |
| --- | --- |
| Two places for hearings are enough | It holds. Liars can fill both, and a victim's one long hearing can then wait behind an incomplete book's. But the cut-off removes every incomplete book with its complaints, and a complete one is judged from its blob. So a cheat may be convicted only after the seal, and is then exposed |
| The cap of t+4 corrections | It holds. A bank has one pending input at most, so four places always turn over |
| `Cx::fetch` takes only the named peer's answer | It is right. Two hearings of one dealing share a request |
| The reserved disk holds whatever t members do | **It did not, in two ways.** See below |
| A wide window gives its disk back | It holds, and a new attempt has new masks. Two liars can use it once in a night to have the stock made again after the cut-off, by a cheat and a late complaint. That costs only time |
| The head start | It holds. What a machine wants can now fall at a count, but it always covers every move until the next, and the ledger's total only rises. The order of gates follows from the plan and opened flags alone |
| The changed tests of long books | They are as strict. The tally of 0 in `a_sealed_long_book_is_judged_...` only shows that its snare works, but the test still demands the conviction and the victim's result with no repair |

**A restored node saved other members' Δ whole.** It regains each lost fragment by rebuilding the blob, and then kept the blob too. Each member whose Δ were dispersed for 100 books would have cost it 7 GiB of a register's night. It now keeps only the fragment. It still downloads every such blob.

**Open repairs are not bounded by two.** Only two lots are dealt at once, but a lot stays until its owner ends it. Each has up to three Δ on every disk, and its masks in memory. That is known issue 160. No fix was tried.

| Way out | What speaks against it |
| --- | --- |
| Reserve for t lots | It takes 7 to 13 GiB more, so the register would not fit a disk of 32 GiB |
| Allow only two open lots | Two liars would then block every repair |
| Let t+1 members end the oldest lot after a wait | The wait must outlast an honest repair, which downloads n Δ. A party that needs t repairs would sit out the liars' waits for each |
| Keep only the extracted masks, and those on the disk | It leaves one Δ for each liar and no memory. The fragments would stay, as laggards need them. This looks best |

## The series

Both had four members, `--cold`, a floor, a publisher and a reader of the groups' nets, and ran by `schedule set`, `publish` and `night`. Catalogues and books were in random order, with one giant group. Books had ties, and a cent to either side, at limits, at the floor and at an index of a quarter.
A checker in plain integers compared every row of the banks' and the reader's tables, and the report's breaches and positions. `verify` passed for each.

| Series | Night | Result |
| --- | --- | --- |
| 34,001 groups, 45,000 cells, two filers | Ties; Python's frame has its empty flags as `NA` | Exact |
| | No breach and no notable group, twice; then an empty disk and `recover` | Exact, and the breaches' positions came back |
| | Every book at its bound, and an old disk after the cut-off | Exact |
| | A member replaced, and nearly every group held | Exact |
| 199,991 groups, 319,990 cells, `group_limit` above and below the cells' sum | Ties, a correction, and a publication while the night is open | Exact |
| 200,011 groups, of which 20 are not reviewed | Books at their bound, a node killed twice before the cut-off, and an empty disk after it | Exact |

A node that lost its disk before the result had no positions for that night, as the manual says. The manual did not say that cells which are not reviewed come last in a result, and now does.

## Not tried

Seven nodes, liars, the level `alerts`, and filers with the long text. Both kills of the dealer came after its book was accepted, so only the simulator restarts a dealer in the middle of its pieces. The runs were of a build from before the window's narrowing, and their window borrowed nothing.
