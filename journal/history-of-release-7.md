# Checking release 7's features from outside

A model that wrote none of these features added them to the history check, the simulator and the fuzz targets, and ran those.

## The problem

The history check knew nothing of screens, floors, long books, encrypted books, tunnels, secret keys or the policy. Three of those switch on by size, so a plan could name one and never reach it.
No simulated night had secret keys, and no campaign had books that travel whole. The masks of the new gates had no test that could find one bad entry.

**No run showed a wrong answer, a loss or a leak.** All that failed was the rig's or the checker's.

## Decisions

| Need | Chosen | Not built, and why |
| --- | --- | --- |
| Know that a night had screens, pieces or encryption | The summary at its approval says so, and the check counts the receipts of such nights | The lab's nodes could run with small limits, which is quick. But then the limits that banks run would not be tested |
| Fail a run whose events were rare | One table of planned and seen events, of which half must be seen. A sixth of the planned lies must be told, as many have no occasion | Counting only each promise's tests, as before. That passes a run whose faults never struck |
| Two approvers | The line to the node has two persons confirm whatever waits, so every job runs under the policy unchanged. One person tries alone in each life of the node | A thread that confirms all that is listed. The job would never see that its confirmation was refused |
| New features after a real switch | The last release's lab makes the plan and runs the first nodes, and this release records | Recording with the old lab, as before. It knows no new feature, and its order to start a node no longer parsed |
| Secret keys in the simulator | A mix of their own, without comparisons | Adding them to every mix would redraw all seeds. With comparisons a night of 20 lanes takes 107,000 products, and 2,400 without |

## What went wrong

| Sign | Cause |
| --- | --- |
| A plan of 16 banks and 2,000 cells had no encrypted book | Our guess. Among 17 that catalogue is encrypted, and among 16 or 31 it is not. The new count of events caught it, and the run was made again |
| A register of 33,000 groups had no long book | Our guess too, and caught likewise. It takes 80,000 |
| A gateway could not open its port, at least six times in ten minutes on the separate machines | The lab's. A bind first opens its port exclusively and closes it. A child that another thread starts just then holds that socket for a moment. The lab now waits for the port |
| A node stopped with a full disk | We had put four members on 7.8 GB, and each needed 3.3. It stopped with the right message. The run was given up after one night |
| A staged upgrade from 0.5.0 never came | The plan had a series that keeps values, for which staging demands 0.5.1, and said so. The lab of 0.5.0 cannot restart as that |

The checker was wrong four times, and was changed. It now allows what the manual states.

- Of over 4,096 groups, `recover` need not bring back the positions. So no record tests that it brings back those in breach.
- A query lists its nights in the order of their seals, which overlapping nights can change.
- `recover` may say that no member holds an order, if the disk died before that order was confirmed.
- A book for a forbidden night may be refused as `not-found`, until the node has that night's terms. The client then tries again, and must get `policy`.

## Recorded runs

All of these kept every promise, on one overloaded machine. Those of seven banks or more also had liars. The first three came before warrants and the order in the engine, the next five ran on `678439a0`, and the last two on `0d1c2f65`.

| Seed | Plan | Kills, pauses, cuts and lost disks | Receipts of banks and filers | Tests |
| --- | --- | --- | --- | --- |
| 905 | 4 banks, 5 nights, from 0.5.0, then keys, tunnels and the policy | 5, 5, 7, 5 | 35 and 6 | 1,425 |
| 906 | 7 banks, 5 nights, a series, a query, keys, tunnels and the policy | 5, 5, 9, 5 | 40 and 4 | Clean once the checker was mended |
| 917 | 17 banks, 7 nights, from 0.5.0, then keys, tunnels, the policy and encrypted books | 21, 21, 28, 7 | 156 and 27 | 5,998 |
| 931 | 7 banks, 8 nights on the WAN, four with votes to abandon and one of them held | 11, 8, 21, 8 | 69 and 6 | 1,859 |
| 932 | 8 banks, 5 nights, a series, a new member, keys, tunnels and the policy | 5, 5, 14, 5 | 48 and 4 | 2,846 |
| 933 | 4 banks, 4 nights, every disk lost in turn, with keys, tunnels and the policy | 0, 0, 0, 16 | 30 | 1,125 |
| 934 | 5 banks, 3 nights, a register of 80,000 groups with filers and readers, and a new member | 3, 3, 6, 3 | 16 and 3 | 705 |
| 935 | 4 banks, 12 nights, each with votes to abandon | 12, 12, 15, 12 | 81 | 2,960 |
| 951 | As 917, with 5,000 cells and an abandoned night | 21, 21, 32, 7 | 176 and 27 | 5,625 |
| 952 | 5 banks, 6 nights, as 932, with a cancelled and an abandoned night | 6, 6, 10, 6 | 46 and 6 | 2,026 |

The runs from 0.5.0 used its lab, built from `866a187b`, since the released binaries have none. Where it drew the lie `other-packing`, which is gone, the plan got `stalled-folds`.

### On separate machines

The question was whether long books, encrypted books and warrants outlast a real power loss, which one machine's SIGKILL cannot show. Four machines of four cores ran these, for 3.8 core-hours in all. A file that was
written without a sync was empty or gone after each loss that was tested so. The first three ran together on `cd47457b`, and the last by itself on `e5228f72`. Both have warrants and the order in the engine.

| Seed | Plan | Power losses of all machines, and of one | Partitions | Receipts of banks and filers | Tests |
| --- | --- | --- | --- | --- | --- |
| 941 | 4 banks, 8 nights and a series of 3, one with secret keys | 6 and 2 | 4 | 53 and 13 | 3,442 |
| 942 | 8 banks, 4 nights, two of them registers of 80,000 groups, with tunnels and the policy | 3 and 1 | 2 | 40, of which 22 were long, and 11 | 1,942 |
| 943 | 16 banks, 8 nights, with tunnels and the policy | 3 and 1 | 2 | 173 and 47 | 7,556. It failed its count of encrypted books |
| 944 | 17 banks, 2 nights of 5,000 cells and 16 filers, likewise | 3 and 1 | 2 | 45 and 48, all of these encrypted and 16 of them corrections | 2,414 |

Half of the partitions were one-way. No finished run had long and encrypted books in one night.

## Secrecy

`masks.rs` runs a program twelve times on the same books. A digit without a mask stands still, and two under one mask move together. It does that behind a screen, for `Rounded`, for an encrypted total and for `matched`.
Each test then plants a known entry, and a reused one, in every kind of stock that its program takes, and must find each. A known mask is a zero in all that matters.

The first version missed three plants, all in `Rounded`. A count that a triple hides itself varies from run to run, so moves now count as alike within 16. And the digits of the mask's upper part show only once the value is divided by its power of ten.

These were planted in the product's code, one at a time.

| Plant | Caught by |
| --- | --- |
| `Rounded` opens its lowest digit without its addend | The new test of `Rounded`. The older `rounding_shows_nothing_before_its_last_opening` passes, as it stops before that opening |
| A secret flag is opened, and so screens | `a_secret_condition_screens_nothing`, and `books_that_differ_only_in_skipped_entries_…` |
| A book's noise is zero | Four of the cipher's eight tests |

## The simulator and fuzzing

The mixes reached screens, pieces and encrypted books already. `keys` and `whole` are new. No seed failed. The machine was so busy that these are far fewer than a release needs.

| Product | Mixes, in turn | Seeds |
| --- | --- | --- |
| `d8dd0844` | `filers` among up to 10, and `all` | 150 each, from 7,710,000 and 7,720,000 |
| `cd47457b` | `keys`, `whole`, `all`, `restores` and `filers` among up to 7, and `keys --handover` among up to 5 | 100 each, from 7,810,000 in steps of 10,000 |
| `0d1c2f65` | `all`, `all --handover` (up to 5), `kept`, `crashes` and `readers`, among up to 7 | 60 each, from 7,910,000 in steps of 10,000 |

**`seeds filers --from 700179` is known issue 145.** With the limit lifted it ends 2,054 s after its last fault, where 1,800 are allowed, and passes every other check. It has three nights in a row on links of up to 7.5 s.
They take 550 to 750 s each, and the ledger moves throughout.

**`seeds all --handover --largest 7 --from 4` is the same issue.** It was reported as too slow, but passes on `e26f6385`, as do the seeds from 0 to 79. With other dice for the same four epochs, 6 of 18 runs miss the limit.
The third epoch has two cold nights on links of up to 7.5 s, and one of five parties is silent. So every round of the log waits for all the others, and takes 6.6 s. In the run that we read in full, the first night was delivered, and the second had passed four checkpoints with nothing
in its way. All six misses are in that second night, after its seal. We did not run them on to their end. Only fewer trips for each window of stock would mend it.

Two readers that are new in this release had no fuzz target: that of secret keys and that of bulletins. The night behind `engine` and `ledger` had neither pieces nor a screen, and now has both. The audit log's reader still has none.

A minute of each of the 18 targets found nothing. They ran on the product of `d8dd0844`, so without warrants, the order in the engine and the thrifty gates. `engine` made only 90 runs, `job` 112 and `log` 703, so those were hardly tried.
The others made from 1,452 (`publication`) to 319,414 (`bulletin`), and `keys` 14,553.
