# A review of release 5's tests, and its history check

A model that wrote none of the code read each change to a test between `ca1ba1b1` and `2db01142`, fault tests first, but for some of the tests of file readers. It asked whether a restated test is as strict as before, and whether a deleted
mechanism's stories still pass. By `77f67549`, 146 of 1,802 tests had lost their names, most to a restatement. A verdict is from reading, unless it names a run. The model then ran the history checker with 17 members.

## Weakened, and strict again

Each passes in its strict form, so none hid a bug.

| Test | What had changed | Now |
| --- | --- | --- |
| `a_damaged_file_stops_the_node_with_its_name` | It damaged every 64th byte, where it had flipped one bit of a name. That name is now only in unused pages | One bit of a key that every engine keeps |
| `test_a_node_that_runs_for_half_a_second_at_a_time_takes_a_book` | It gave the node 30 calm seconds to take the book | It asks at once. 6 of 6 runs passed under load |
| `a_bank_whose_old_peers_have_all_but_gone_…` | Catching up beside a dead peer had 60 s, in place of 40 | 40 s |
| `a_book_is_filed_under_no_other_terms_and_its_job_can_file_again` | Its night never ran | The book gets its receipt, and its correction counts |
| `test_a_backup_that_is_upgraded_at_once_revives_no_token` | It gained nights around the revocation as it stopped being an expected failure | With and without them |
| `test_keys_outlast_many_cancelled_approvals_and_a_lost_disk` | Deleted | A case of `test_a_correction_of_an_unopened_night_outlasts_a_cancel_…` |
| `a_session_that_takes_no_more_submissions_gives_no_more_guesses` | Deleted | The end of `no_token_can_use_up_a_sessions_books_…` |

## Weaker, because the product promises less

The first two were not on their author's list. We ran their old stories, and both fail. [Decisions](decisions.md) now has them as a price of its design.

| Story | In 0.3.0 | Now |
| --- | --- | --- |
| A changed order and then `clear` both wait for a paused node | The later command won | The order stood in 4 of 4 runs. Neither command had exited, and an ending has no number. The test sends the same order again |
| A `cutoff` is retried after the bank has approved other terms | Refused | It counts for the new terms |
| A stale `cancel`, `revoke` or withdrawal is retried | Refused | It ends the revision that stands |
| An order is set, cleared and set again without a quorum | The last landed by itself | It must be sent again, as its answer says |
| Only liars answer a filer whose night was cancelled | Refused | "Accepted", and never "counted". One honest listener gives the signed ending |
| Nights overlap before a change of roster | Later ones were held back | Only if the roster names a time. A known issue |
| A backup's token asks a leaver that has restarted | 401 | It sees the status and the metrics |
| An unmarked subtotal, a split amount beside an ignored column, or `--negate` on signed rows | Often refused, by a guess | Refused only with control totals |
| Bare figures by member are repeated after a rotation | Taken | Refused, since they name their roster |

## Less coverage

- The process tests of upgrades start from 0.3.0, and no longer from 0.2.0. Recorded folders cover the earlier releases, but none has the story of `test_an_old_report_no_longer_compares_two_series`.
- `assert_reads_the_same` leaves out a submission's `id`, which the upgrade from 0.3.0 drops. That is a known issue.
- `test_a_pause_in_every_layer_adds_little`, an expected failure on a ratio of real times, is gone. Its known issue has no test.
- Seeds draw reruns, decisions and one more lie, so an old seed is another run. No count of seeds, limit or tuning was lowered.
- The simulator's new check of records passes over any bank that is at its cap. It is meant for former liars, and does not ask whether the bank was one.

The other changes give a revision, a role for a column, a layout or new words to the same story. Several are stricter: `racing()` and its skips are gone, and a missing old binary fails.

## A test for each fault

These are the faults of 0.3.0 that gave a wrong answer, lost data or gave access. Each has an ordinary test. We ran those in Python, and they passed on `a67f43c3`. We did not run them on 0.3.0, for which most have options that it lacks.

| Fault | Test |
| --- | --- |
| A draft's retry replaces its correction | `test_a_snapshot_of_a_node_that_is_cut_off_undoes_no_correction`, `test_a_draft_that_no_node_heard_of_undoes_no_correction_from_elsewhere` |
| So does its job without a key | `test_a_drafts_job_without_a_key_runs_again_and_undoes_no_correction` |
| So does a filer's | `test_a_filers_correction_that_runs_again_undoes_no_later_one` |
| An `approve` takes a `cancel` back | `test_an_approval_that_runs_again_takes_no_cancel_back` |
| An ending succeeds without a quorum | `test_a_cancel_acts_at_once_and_succeeds_only_once_no_restore_undoes_it`, and its twin for a revocation |
| A restore revives tokens | `test_a_restored_folder_revives_no_token_of_its_own` |
| A restore before the upgrade revives an order | `test_an_order_that_is_set_replaced_restored_and_upgraded_between_two_nights_waits` |
| Another user takes the port | `test_whoever_takes_a_stopped_nodes_port_gets_no_token` |
| A `file` token finds the gross, and guesses books | `a_token_that_may_only_file_learns_nothing_of_last_nights_gross`, `a_token_that_may_only_file_gets_no_guess_at_a_book` |
| Faulty files look sound | `test_a_faulty_file_that_looks_sound_is_refused` |
| A bank's or a filer's book is in the wrong units | The three `test_a_slip_of_units_…`, `test_a_filers_slip_of_units_is_refused` |
| A file is cut short, stale or in another currency | `test_a_file_that_was_cut_short_is_refused`, `test_a_stale_export_is_refused`, `test_banks_in_different_currencies_are_not_added_up` |
| A lost disk loses proofs and positions | `test_the_proof_of_a_book_outlasts_a_lost_disk`, `test_own_positions_outlast_a_lost_disk` |
| After a rotation it loses private outputs and orders | `test_private_outputs_outlast_a_rotation_and_a_lost_disk`, `test_orders_outlast_a_rotation_and_a_lost_disk` |
| An old roster's results go with its members | `test_results_outlast_their_rosters_members` |
| A change of roster loses votes | `a_vote_crosses_a_change_that_drops_hundreds_of_nights` |
| A name that was used twice means the newer result | `a_name_that_two_rosters_have_used_means_neither_result_until_the_roster_is_named` |
| A filer cannot get its receipt later | `a_filer_gets_its_proof_when_one_of_its_nights_members_remains_and_when_none_does` |
| A leaver's node keeps its book | `test_a_bank_that_has_left_erases_its_book_although_no_member_answers` |
| An upgrade voids banks' receipts | `test_no_member_upgrades_beside_a_banks_receipt` |

## The history checker

**It did not check `recover`.** Each owner now runs that once on each new disk. The promise `Recovery` then wants a proof that fits just the book that counted, and positions that equal that book's. With another recovery key in the folders it broke in 12 of 35 tests.
[Promises](../docs/internals/promises.md#what-is-not-checked) lists what it still leaves out.

**Drills ended at once with "its node has stopped".** The one such log of a drill that was kept said that a port was in use. A test claimed its block of ports by one of them, and the claim ends with the test, while a killed test's recorder and nodes go on.
A claim now tries every port. We did not see the first two failures' logs, so that is the likely cause, and not a proven one.

### Runs

All had `--banks 17 --cells 200` on one busy machine, in a development build. *Mixed* is `--faults kills,pauses,outages,disks,lies`, with two liars. A *power loss* shut the folders' ext4 image down without a flush and killed every process,
and a canary file showed that unsynced writes were dropped. Only those in mid-run are counted, since a finished recorder asks nothing more.

| Product | Options | Outcome |
| --- | --- | --- |
| 0.3.0, then `312c0072` | `--seed 431 --nights 3 --upgrade 2 --rerun-old --faults kills,pauses,outages` | **Fails, as it must.** `Reruns` broke in 36 of 236 tests, and `Receipts` in 12 of 132: drafts were certified over receipted corrections |
| 0.3.0, then `a67f43c3` | The same | `Reruns` broke in 72 of 270, `Receipts` in 35 of 132, and `Decisions` in all 34 |
| `312c0072` | `--seed 430 --nights 7 --overlap 2 --filers 6 --handover 4 --reprieved 2 --cancelled 3`, mixed and `sleeper`, one kill of all | Stopped in night 2. The recorder took a `cancel` back without a higher revision, which the node rightly refused |
| `40eb4271` | The same with that mended, and three power losses | Clean |
| `40eb4271` | `--seed 432 --nights 9 --overlap 3 --filers 6 --timed 0 --late 1 --parked 2 --reprieved 4 --abandoned 5,8 --extended 6 --cancelled 7`, mixed, two kills of all | `Completion` broke for night 6. It opened 11 s after its cut-off, so the time to which 12 banks meant to extend it had passed, and their clients waited for ever. They now file, and the checker wants an extension whenever a quorum's votes were confirmed |
| `a67f43c3` | `--seed 433 --nights 8 --overlap 2 --filers 6 --upgrade 1 --handover 5 --cancelled 2 --reprieved 3`, mixed and `sleeper`, three power losses | Clean |
| `a67f43c3` | `--seed 434 --nights 2 --filers 4 --faults wipes` | Clean, with 34 disks lost in turn |
| `868a9643` | Seed 432 as above, with one power loss in place of the kills | Clean, and the night was extended |
| `868a9643` | `--seed 435 --nights 4 --overlap 2 --filers 6 --wan --upgrade 1 --handover 3`, mixed and `sleeper`, two power losses | **`Durability` broke once.** As its disk failed, a node gave a right token a final 401 |
| `052ee6dc` with the fix for that | Seed 435 as above, and seed 430 with three power losses | Both clean |

With `--handover`, 16 banks found the consortium and the 17th joins.

**The final 401** was [left open in 0.3.0](bugs/access-unreadable-token-was-called-wrong.md), since a draft that was sent again could then replace its correction. A revision prevents that, so the answer is now `unavailable`, with a line in the audit log.
The window is a few milliseconds, so the clean rerun shows little. `a_token_that_cannot_be_checked_is_not_called_wrong_and_files_nothing` has the case. The reviewing model restated that test itself, and no other has checked that.

**A repair that did not come.** Another model's run of 4 banks, with `--nights 5 --seed 21 --faults wipes`, stood still after a bank's fourth lost disk. On a copy we gave the cut-off by hand: the node caught up within 8 s, and its book counted.
That fits the ration of repairs, past which a node waits for the seal, while this drill holds the cut-off until all have caught up. So among few banks `wipes` suits only a few nights.
