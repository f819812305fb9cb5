# A second reading of the last changed tests

The reader was a model that wrote none of these changes. It read the changes to existing tests from ba0b02fa to 2446c722 that no other entry covers, and five changes to the product. It built nothing, and ran only the Python tests that it changed. Every other verdict comes from reading.

It found no bug in the product, and no changed test that hides one. One test depended on real time by mistake, and two had gained a retry.

## The test of a node that sleeps through a change of terms

`test_it_outlasts_a_change_of_terms_that_its_node_slept_through` failed once at a load of 300 to 400. Its node woke about 3 s before the cut-off, and the book was refused as late. The reader had no log of that run.

The test was at fault. A book becomes late only once its session takes no more books (`member/filing/follow.rs`), and a book without a receipt by then has no promise. But the test set three orders and waited for a receipt inside the real minute before the cut-off, and the sleeper had only what was left of that.

| Option | Verdict |
| --- | --- |
| A later real cut-off | It widens the margin, and still depends on the setup's speed |
| A manual cut-off | An order's night has none |
| A cut-off in half an hour, and a clock that is then moved to it | Chosen. The sleeper has 50 s from waking to its receipt, where it had 60 s less the setup. All four jobs must still succeed |

To stand for a slow setup, the reader put off the waking by a minute. The old test then failed with both clients, and the new one passed. The receipt came 0.8 s after the waking, at a load of 100 to 200. The nodes were the optimised build of e26f6385.

Seven other tests in `test_night.py` still have a real cut-off or lead, 20 to 90 s ahead. None is known to have failed, so they are unchanged. The tightest is `test_after_a_lost_disk_it_waits_for_its_order_and_keeps_the_fuller_report`, which needs four receipts within 25 s.

## Fault tests and their checkers

| Change | Verdict |
| --- | --- |
| The history check's wait for a forbidden book's refusal (05eb5c38) | Sound. It holds back only a forbidden night's cut-off, so the book meets an open night, in which it could count. `not-found` is excused, but the recorder then tries again, and the run fails without a refusal by the policy |
| The lab's changes for the history check (05eb5c38, e5228f72) | As strict. Only a request that waits for a second person is confirmed and repeated, and the person who acts alone has a line that confirms nothing. Only a gateway's start is tried again, for 30 s |
| The history check's earliest closing (533c48d1) | Stricter. The least time is never later than the first line's |
| Its sizes for encrypted and long books (99f6ea14, 54ad8044) | They follow the product. A run between the old and the new size no longer demands such books, and no drill in the tests has that size |
| The simulator's series story (53ca519b) | Stricter on orders: every honest bank must join, on the terms that opened. **It is milder in one point.** A night is now cancelled after its faults have played, where it was cancelled amid them. Joining and cancelling each have the patience that they shared. The drawn nights still cancel under faults |
| `Traffic::Polls` (4ce10f9b) | As strict. Polls came with that commit, so `Documents` lost no traffic that it had. No drawn fault strikes polls alone, and only `endings/ahead.rs` does |
| Screens and pieces in every mix (96fd5aca) | Stricter. Each mix's first scenario still runs, and the draw takes no more dice. The night of sixteen that loses seven has the same faults and demands, on long books in place of short ones |
| The mixes with secret keys and whole books (65c223a8) | The other mixes draw as before |
| The simulator's uplink (c4806100) | It follows the real scheduler |
| The three tests of clocks (b8a6f1f4) | They have the same shifts, waits and demands. Two set their order with a helper that tries again, where the old ones had one try. They have one try again |
| Shared steps (72313bb7, 47fa1113) | As strict. Each exit code has its old number, and each step its old order |
| The judges' places (17b44bbe), the records' batches (e08c599d) and the repairs' helper (51555600) | As strict. Each follows a new limit or message, and keeps its liar |
| A filer behind a gateway (283a402f) | It now comes through the gateway, and must still count. `test_outsiders_proxy.py` has a listener's own port behind a proxy |
| The audit log's fuzz target (2e9ea7b4) | Its excuse is a little wider, and now says what its comment said. A log that has lost every signature and its head reads as one of release 6. Only a digest that was kept elsewhere shows that |

## Other tests

| Change | Verdict |
| --- | --- |
| The budgets of bytes (16a5ff5c) | Up to a quarter higher, since the estimate counts more. No plan changed |
| `the_summary_of_a_cold_night_adds_up_to_its_estimate` (678439a0) | **Weaker.** It allows 5% in place of 3%, for short layers that go whole. It compares two estimates |
| Both windows' openings (7f17d5ef), the thrifty gates (ab53ff78, 81611f41) and the counts of holders (a1296c3d) | As strict or stricter |
| The register's approval, and what secret keys send | Stricter, as each pin fell. The check that its window borrows disk went, since it no longer does, and `texts.rs` has one that borrows |
| A word on the floor (be47ae17), the manual's tests (6192a26d), the resent mark (5f82a70b) and the renames | They demand what they did |
| `assert_reads_the_same` (8fce3c2b) | It can now pass over discarded results, and no caller asks for that yet |
| The fuzzed jobs (2e9ea7b4) | A shipped program's secret axis now has three rows |
| The deposits' helper (336c9c21), and the doc comments (fe67d186) | As strict. The old tests pass the same bank, and the comments change no code |

## The product

| Change | Verdict |
| --- | --- |
| The audit log's notes on decisions (f3233a1b, b9ea3398) | Sound. Every command passes the one place that makes the note, and only the ledger's answer turns a posted decision into an effect |
| The status behind a receipt (c85ec0dc) | Sound. The status and the answer read the same accepted input, so the wait ends with the next status. It has a bound of 10 s |
| The routes that only read (9be54869, 6ccbdc76) | Sound. The four `POST` routes under `/v1/results/` need `read`, and are audited. Any later one needs `approve` and the policy's persons |
| The gateway's copying of a filer's bytes (283a402f) | Sound. A write that times out ends the visit, so no bytes are skipped. Each direction holds one message, and each wait on a tunnel has a bound. A filer that closes its sending half ends its visit |
| The filers' share of the uplink (c4806100) | Sound. It reorders only the last three lanes, saves up 256 KiB at most, and wakes the scheduler at once when the order changes |

## Not read

- The deposits, the early vote and the restless members, with their tests, which had another reader.
- New tests, the golden files, and the tests before ba0b02fa, which [another entry](review-of-release-7.md) covers.
- The new cases of the history check, but for `control.rs` and `policy.rs`. Of 05eb5c38 it read the parts that replaced lines.
- The changes to fuzz targets before 046cf161, which it only skimmed.
