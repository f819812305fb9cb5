# A second reading of the smaller reserve

All that this entry leaves open [has since been fixed](deposits.md).

The reader was a model that wrote none of this code. It read the changes that shrank the reserve of disk for long books, and the item `Parity`. It found no wrong answer, no mask that serves twice, and nothing that lets two ledgers differ. The verdicts come from reading, except where a run is named.

## What was found

All of it concerns deposits, which are the long tables of standing orders.

| Find | State |
| --- | --- |
| A liar could vouch for an honest bank's *short* tables. Members fetched them, dropped them as short, and fetched them again every 10 s, each time in that bank's turn. Its long tables under a later prefix were then never fetched, so that order never became secure | Fixed: a short document that anybody has vouched for is kept. The test failed before |
| A document that is being fetched counts as 256 MiB of its owner's room. A liar that vouches for four short documents of one bank, which nobody serves, so blocks that bank's fifth order in the same way. It needs a bank with five orders, and tables that members hold for no other reason | Open. The bank is told that its order is not secure. Fetching only on an owner's word would end it, but would leave tables with few holders after a change of roster, if their owner has lost its disk |
| The pause between two documents is 10 s whatever their length, and those that a quorum holds are fetched beyond the room of 1 GiB. So a liar can keep up to 2 GiB on each disk, outside the budget, and have 256 MiB fetched every 10 s (calculated). A slow member may then never report that it has caught up. Records already allow each liar 1 GiB, but far more slowly | Known issue 162 |
| A new roster begins with no holders. Until a quorum has vouched again, a restored member is caught up without the tables. The same holds if a record of 0.5.0 is sealed again, for a new recovery key, just after the switch | Known issue 163. A loss needs the owner's disk and every other holder's to go within the time of one fetch |

## Why 162 and 163 stay open

Another model looked for a small, safe fix, and found none. These figures come from reading the caps, which are the same in 0.5.0 and at d8dd0844.

| What one liar can have stored, outside the budget | Cap |
| --- | --- |
| Records of books and orders | 1 GiB |
| Sealed results | 1 GiB |
| Copies of results | 1 GiB, or an nth of a quarter of the free disk if that is more, up to 64 GiB |
| Receipts and blanks | 1 GiB |
| Deposits, which are new | 2 GiB |

So the first guess, that a liar had 1 GiB before, was wrong. It had about 4 GiB, and now has 6. With 33 liars that is 198 GiB for 132. The catching up is worse. A node waits only for the records that a quorum had when it started, but for deposits also if they are named later. Before, only a series' publisher could cause such a wait.

| Option | Why not |
| --- | --- |
| Count what at most t banks name against their records' cap | The ledger knows no deposit's length, and the two stores fill independently. The records' store would have to refuse pieces because of deposits, and members that hold different deposits would differ on the records that receipts wait for. The bank's own check of its room would have to agree with them all |
| Fetch nothing beyond 1 GiB, even if a quorum holds it | A restored holder could then be left without tables that it has vouched for |
| Keep only what over t banks name | A lone order, or the first of many, would not be secure |
| Wait only for deposits that were named before the node became active, or that it has vouched for | It looks sound, and would end the wait, but bounds no disk. It changes what "caught up" means, and needs a second reader. It is the first thing to try |
| For 163, carry the holders into the new roster | It changes the lasting state. If all honest holders of a liar's tables have left, every member would wait for them for ever |

The full fix of 162 is an order that states its tables' length, so that the ledger can refuse it.

## Verdicts

| Subject | Verdict |
| --- | --- |
| Masks of a repair in stages | A party's stage changes only in `next_stage`, which removes its lot, and in `ask_repair`, which needs it to have none. So a lot has one stage for life, and each of its columns covers one piece, for one asker. A correction removes both the request and the lot. A restart begins again with new lots |
| Liars and the open lots | They hold at most t of t+2. Their stages are finite, and each finished repair moves them back in the queue |
| No repair for a dispersed Δ | It holds. The blob has t+1 honest holders, and a restored holder rebuilds its fragment before it is caught up. Where too many fragments are lost at once, a repair would lack holders too. A blob of junk leads to a complaint and an exposure |
| t blobs for a book and its correction | A complete book gets no new blob, so a correction is dealt again at most once. The earlier book stays until the correction is complete. If the first dealing completes after all, its label identifies it, and the bank gets its receipt. A bank that has used its last header cannot deal again, and its earlier book then counts |
| An exposure that saves nothing | Both passes check each piece against the list that the header names, and only a seeded holder may give an empty list. Checks go on after t+1 have passed, so those that stall are replaced |
| The reserve | The window narrows in the commit that names the blob or the correction. The seal removes pending corrections before the least window takes their room. Short books' repairs may take 64 MiB beyond the reserve, in each session |
| A night that has lent its least window | Only a test of the ledger reached this. The reader made the simulator's windows borrow one MiB more, and both tests of a borrowed window then still ended with the right result. A test in the simulator now does the same |
| Orders in 0.5.0's records | They keep their whole record, and gain a deposit beside it |
| The check of publications | It accepts and refuses the same ones. The shorter index and the count of dropped cells need distinct cells, which `build` has checked by then. A publication with two faults may be refused for the other one |
| `Parity` | It is a bare digit whose middle bits have one digit of precision. The test of the bound and the odds are the same, so the number is uniform below p. The wide bits are the very ones that are summed into it, and every square is a claim of the lot at its own precision |

## Changed tests

| Test | Verdict |
| --- | --- |
| `the_books_of_several_nights_do_not_take_a_disk_to_its_last_byte` | Two commits changed its disk, and one its bound. A third restored both |
| `repairs_that_liars_leave_open_stay_within_the_reserved_disk` | It pins the lots' number and size. It compares them with a formula of its own, and not with approval's figure |
| False repairs, in `traps` | The cut-off for long books moved from 300 to 600 s, as a repair now takes several lots. It also asserts that no piece outside the stage is served |
| The exposure with a bad holder, the check of masks, and the register's approval | Stricter |
| The repair piece by piece | It asked for ten pieces under each lot, and now for ten in a book, with whole books repaired |
| The widest window, in `texts` | It no longer says that the least window is the least disk, which the change makes untrue. It tests the borrowing instead |

## Not read

The store's chunks, the script that calculates thirty nights, the golden files, the gates that use `Parity`, and how records travel to a new roster. The reader ran no real processes, and did not derive the estimates of stock and wires again.
