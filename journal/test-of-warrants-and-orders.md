# A test of warrants, orders, shared catalogues, long books and gateways

A model that wrote none of this code ran real nodes on one loaded machine, with an optimised build. It compared what banks and filers got back with its own checker, in plain integers. No confirmed book was lost, and no result was wrong.

## The promises

- Results are exact, the same at every bank and in one order, and `verify` accepts them.
- A book with a receipt counts, and so does its highest correction.
- Every night ends, with one verdict. Only a quorum abandons it, and a quorum's confirmed votes do.
- A node catches up after a restart, or from an old or empty disk. `recover` brings back its order.
- A policy keeps the bank's book out of a forbidden night.
- Discarding a result harms no other.

## What held

| Subject | Runs | Faults |
| --- | --- | --- |
| [Signing ahead](warrants.md) | 48 nights among four banks and 48 among seven, three at a time, with delays of 60 to 250 ms. Half of those among seven had a timed cut-off. 47 were abandoned and 49 delivered. Among seven, ten were delivered one confirmed vote short of a quorum | One at each cut-off: 9 pauses, 7 kills, 9 empty disks and 7 old ones |
| A standing order with a catalogue of 2.6 MB | 7 nights, a minute apart, each ending within 2 s of its cut-off. The catalogue changed three times. A newcomer set its order without files. A policy kept one bank out of two nights, also after it had lost its disk | 10 empty disks, four of them in turn before the first night. A backup with a replaced order. All nodes killed at once, two kills at the cut-off, and a change of members |
| Shared catalogues of 2.6 MB | 28 nights with small changes, and `keep_results = "40s"` at three of four banks. A result, its report and `verify` were checked 627 times. 40 requests met a discarded result | 15 kills, and 13 old or empty disks |
| Long books | Two cold nights of 620,000 cells with a floor, at the levels `groups` and `alerts`. Most limits were at the net or a cent to either side, and some positions likewise at the floor | Six empty disks, one of them the dealer's after another bank's, and one old disk. A kill during recovery, and a pause during another. Each night had a correction while a bank was down |
| Filers through a gateway | 4 filers and 7 uploads of 1.8 MB, three of them corrections. Each command got its receipt without being run again | In mid-upload, the gateway was killed four times, stopped once and paused once, and the node behind it lost its disk once |

## What did not

**The audit log says that a refused vote took effect.** If `abandon` loses the race with the result after the node has posted the vote, the request is rightly refused with 409. But its audit line has the detail `it took effect`. `Service::command_with` notes that as soon as the engine has saved a command, which for a decision is before the ledger has answered. The run among four banks left at least ten such lines. Other decisions take the same path, and were not tried. The line now says what the ledger answered, or that it has not.

## The checker's own mistakes

- It took a request that got no answer for a confirmed vote, and so saw one night delivered against a quorum. The audit logs showed two confirmed votes.
- It expected a report to list every cell that the bank holds, but only breaches have rows. The archive's run was repeated with that mended. The order's run was not, so its reports' figures are unchecked. Six of those had no positions, each where the disk had failed before the result, as the manual says.
- In the first races the result nearly always won before any vote was posted. Longer delays and votes through the API mended that. Those nights are not counted above.

## Not tried

Liars, secrecy, lost packets, power cuts that drop unsynced writes, publishers, and folders of earlier releases. Long books ran only among four banks. Nodes log no repairs, so the stages are inferred from the books' length. Restores kept bringing old results back from the bank that discarded none, so discards were tested mostly at one bank.
