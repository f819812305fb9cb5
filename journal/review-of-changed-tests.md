# A review of tests that were changed

A model that wrote neither the tests nor the changes asked two things of each. Is it as strict as before, apart from behaviour that was the bug? And was the
product at fault? It read each change and today's test. It ran nothing, and took no rule out to see a test fail.

One check had been loosened to hide a fault of the product's, and is strict again. No other change hides one. The last section says what could still be made stricter.

## Changed after failing, before 0.2.0

| Test | Change | As strict? | The product's fault? |
| --- | --- | --- | --- |
| The history checker's `Identity` | `bb1d1305` let a node that had missed a cancellation approve that name again | Yes, since `a7470515` took the exception out. Every such approval must be refused | Yes: [the name could open again](bugs/record-13-cancelled-name-reopens.md). It is fixed |
| `whatever_its_carrier_does_an_honest_book_counts_through_another` | `a8e82fd` lets a junk carrier go unconvicted if the fold comes first | Not in that one case. An added case, whose book waits, demands the conviction. No other trick may convict, and all five books must count | No. A fold cannot wait for a victim, who may be dead. But the manual promised a report of every lie that leaves proof, and now names this case |
| `unserved_dispersals_hold_up_no_honest_one`, `junk_votes_are_rationed_and_repairs_take_turns` | `9495ba2` has the liars vote for the cut-off an hour late | The assertions and the limit of twice the usual time are the same. The liars are milder, as they no longer hurry the seal | No. Up to t honest banks without a receipt may be left out, so the test asked for more than is promised |
| The crowds at a listener | `8fe5648` sets `memory_mib` to 8,192 | Yes. That only gets the job approved. The system's cap on the nodes' memory did not move | No |
| `jobs_that_would_stop_the_consortium_are_refused_and_the_next_night_runs` | `3c2629a` raises the nodes' memory from 4,096 to 6,144 MiB | Yes. The same four jobs are refused, each for its own cause, and the first against a higher limit | No. Approval had come to ask for more, so the second job was refused for another cause |
| `however_many_filers_cheat_each_is_struck_and_no_member_halts_or_is_blamed` | `0f9a3a6e` lets the book of a cheat with one victim count | No: in two of its three cases, any of the books may now count. Every cheat must still be struck, and the result be exact | No. [A tranche cannot change](../docs/internals/protocol-filers.md#a-cheat-in-a-tranche), and t+1 honest holders fix the figures |

## Changed with the fixes of books

| Test | Change | Verdict |
| --- | --- | --- |
| The simulator's check of erasure | `input-versions/` may outlast a night | Sound. The table has each input's version and digest, which the log shows to all. It has no share and no figure |
| `a_restored_node_does_not_vouch_for_a_book_that_was_corrected` | After the result it expects the correction's receipt, and not "receipt is lost" | Stricter, as the loss was the bug. It had dropped `counts` there, and asserts that again |
| `test_receipts_outlast_lost_disks_in_turn` | It replaces an expected failure, and waits up to 60 s | Stricter: two banks, two nights, equal statements and `verify`. The wait is fair, as the receipt comes from peers |
| `a_bank_with_no_version_left_is_refused_a_correction` | The test takes the liar over before it plants the input | As strict. An honest engine now retracts that input |
| `a_quorum_abandons_a_session_that_cannot_finish_and_the_next_one_runs` | It once waited for the restarted party to join, which dropped a case. It now runs both | As strict as is promised. A party that is still starting counts exactly if it has a receipt |
| `an_abandoned_night_is_saved_and_keeps_the_chain_whole` | `result --out` must exit with 4 | As strict. The success was the bug |
| `test_a_job_that_does_not_wait_is_told_the_real_state` | It stands for a tester's script that no longer fits | Sound. It asserts the version and state of each retry, and the refusal of the stale one |

## Changed with the fixes of jobs and orders

| Test | Change | Verdict |
| --- | --- | --- |
| `an_order_from_before_the_catalogue_changed_waits_to_be_set_again` | It restores a real backup, where it only stopped the node | Stricter. The nights' tables no longer give the restore away. A bank that was only down now keeps its order, which `a_backup_with_the_banks_newest_order_goes_on` asserts |
| `test_a_restored_order_does_not_bring_back_a_limit_that_was_put_back` | It was deleted for the test above | Sound. That one also puts the limit back. No night runs on the raised limit there, which no longer matters to an order |
| `set_ahead`, in `orders_restored.rs` | The night is due in 30 s, and not 15 | As strict. That is only the time for setting up, and the tests still wait until the night is due |
| `one_member_cannot_undo_a_regrouping_whose_first_session_was_cancelled` | An expected failure now passes, and expects another message | Stricter. It still forbids the approval, and shows that one more member opens the night |
| `a_token_that_may_only_file_cannot_find_last_nights_gross` | The two grosses are nearly a factor of two apart, where they differed by 0.4% | Stricter. What the token still learns has an expected failure of its own |
| `a_figure_that_is_set_against_a_range_of_values_is_flagged` | It replaces the expected failure for a histogram | Stricter: six programs must get the warning, and six must not |
| `each_prefix_has_its_own_order_and_an_order_may_have_several_cut_offs` | The banks set their orders side by side | As strict. But setting an order now waits for the log, so on this advice the first cut-off went from 6 s to 20 s ahead |
| `assert_reads_the_same` | One corrected note is mapped back before comparing | As strict. The old wording was the bug, and only that phrase is mapped |
| The three tests of a table over the members, in `jobs.rs` | They stand for a tester's script whose job is now refused | Sound. They cover an order and an approval by hand, and assert each bank's row after the change |

## What would make them stricter

1. **Cheating filers.** Add a case in which an honest book is folded first, and a cheat with one victim files 5 s later, so that its complete book waits. It must be struck, and not be listed. *Done since, for all three cases.*
2. **Burdened nights.** Run each again with the liars' early cut-off. Keep the limit on time, and assert that every bank with a receipt counts. *Done since.*
3. **The restored node.** Assert `counts` after the result too, and verify the regained receipt's signatures.
4. **The history checker** (done since) let a node lack a receipt that only an earlier disk had. That excuse predates [regained receipts](bugs/open-K16-lost-disk-loses-receipts.md), so no recorded run shows that they come back.
   It could demand them at the end of a run, for the nights of the roster in service whose versions enough members have kept.
5. **Two orders.** Put the first cut-off further ahead than 6 s. No assertion needs it so near, and a loaded machine can miss it.
