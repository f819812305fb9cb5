# A second reading of the first changes for release 7

The reader was a model that wrote none of these changes. It read those to the protocol, to stored data and to the upgrade path from e7092fd6 to 6245a5b0, and the gate on the branches of versions 0.4.2 (e1267fe9) and 0.5.1 (1b06cc22).
It looked for lost data, a wrong answer, a leak, honest members that decide differently, and a liar that can stop the consortium. It ran only the tests of its own fixes. Every other verdict comes from reading.

## What was mended

| Find | Cause | Test |
| --- | --- | --- |
| A bank that had left could no longer read its results. Its node ended at every start of release 7, and had by then erased release 6's archive | Since 7bb53474 no state of release 5 can be read. But a leaver keeps the state that its last roster began with, and the engine expected to read that. This hit a bank that left under release 5 from any roster but the first. By the code, it also hit one that left in the first change after the switch to release 6. Since 17e2a960 a leaver does without, as after a lost disk | `test_a_bank_that_left_under_release_five_follows_both_switches`, which failed with that panic |
| Tests of real nodes passed with a broken invariant of the ledger | 27d74eeb replaced the assertion after each commit by an alert at snapshots. Since deccf3bb a debug build has both | `a_broken_invariant_raises_an_alert_and_stops_only_a_debug_build` |
| Nothing checked that a leaver erases its book of an interrupted night | The test needed the binary of 0.3.0. It now starts from a recorded folder, and passed at once | `test_a_bank_that_leaves_erases_its_book_of_an_interrupted_night` |

## The changes

| Commits | Verdict |
| --- | --- |
| 7bb53474, the frozen state | Sound, but for the leaver. The frozen layout equals the one that 866a187b pinned. Each conversion carries every field and cannot fail. The exceptions are a hold and an extension for any terms, which the probe refuses, and a pending import's extent, which nothing reads. A state is abridged by its own format |
| 347e2221, the deletion of old releases' code | Sound. The variants that moved are in votes, requests and notices, which cross no release. No stored table changed its layout. Two removed tables have a migration, and release 6 had emptied the third. `saved_epochs` drops only an uncertified last roster, and what replaces it needs a quorum's signatures |
| 52a2d863, and the gate on both branches | Sound. It only withholds a member's own votes. The choice drops every unsealed session, so no withheld seal keeps an epoch from closing. A liar can hold up the switch, as `docs/reference/limits.md` says, and holds nights back only until the approval lapses. On both branches the golden ledgers are unchanged, and the binaries of 0.4.2 and 0.5.1 that the reader had gave the rulebooks of 0.4.0 and 0.5.0 |
| c7aea8d0, known issue 53 | Sound. The witnesses are a quorum of the others, so one honest witness has any block that was ordered. A member that has chosen a further roster names nobody |
| 20bc997a, tables at a wrong scale | Sound. It only withholds an approval |
| 76fd06c8, 2884cdec, b878c8fd and d4ab29cb, the defaults | Sound. An axis of another length is refused when a query is bound, so old results still compile. The statement `allow` takes no name from old programs |
| 12ccbf91 and 03f92926, reading series | Sound. An order takes back only its own approval, and none that has a quorum |
| 0aa865f7, known issue 155 | Sound. No liar can put a cut-off past an honest member's vote, and the wait is bounded |
| 8dff9b08, known issue 157 | Sound. The rule reads only the ledger, and ends no night that has a receipt |
| 492470e1, the end of an empty night | Sound. No clock decides it, and it ends only sessions that are older than the one which is being settled |

## What to watch

None of these was reproduced, and none gives a wrong answer.

- A member that lacks its kept shares still tries the old epoch's dealings after the switch from release 6. `avss/released.rs` says that those must stay readable, and `upgrade/conditions.rs` says that they are not read. Both releases deal alike today. The commit that changes the dealing must drop `former` in the conversion, or show that such dealings are refused.
- Any later night silences the alerts of an empty one, even a night of another series. So beside an hourly series, a nightly feed that has failed at every bank raises alerts for an hour or two. Its night lapses about a day later. This was then [fixed](empty-nights.md).
- A session with a manual cut-off is always awaited. If a forgotten one leaves the budget less room than a night's terms take, no later night opens until a quorum cancels it.
- An approver that lies can withhold its vote to postpone a held night. If an honest bank has not approved that night either, it keeps its cut-off and may open late.

## The tests that changed or went

At 1a83ea89, 133 names of tests were gone. The branch of 0.5.1 still has all but five of them. Those five were rewritten: three for known issues of the switch, one for an axis of another length, and one for an outdated node.

| Tests | Is one as strict left? |
| --- | --- |
| The flag day, the inheritance, the trial, imports, and release 5's doubtful series | Yes, on the branch of 0.5.1, which alone has that code. `test_old_folders.py` takes each recorded folder through it. No test here kills a node during a flag day, or has the history rig cross one |
| Old folders in `crates/node/tests`, which now start converted | Yes, with `test_old_folders.py`. The tests of a laggard now erase its disk. The renewed text of a rerun has only unit tests |
| `..._gets_its_receipts_from_the_old_copies` | No. It lost three disks, and now loses one. The records that it reads are made by the converter, whose branch keeps the strict test |
| A name that two rosters have used, an order that passes over an interrupted night, and followers from before standing terms whose limits differ | **No.** This release still has the code, and only the branch of 0.5.1 tests it. They need folders that were never recorded |
| `an_interrupted_night_is_listed_again_once_its_rerun_is_withdrawn` | Yes, by `an_interrupted_session_is_listed_again_once_its_rerun_is_cancelled` |
| The bank that was killed in mid-night, whose kept night the others now forget | The gate demands that change. A late holder's shares across a real switch are no longer promised, and the gate has tests of its own |
| The simulator's upgrades, which lift the gate here and on the branch of 0.5.1 | They are as strict as before, but no simulated liar meets the gate. It has only bench and process tests |
| The simulator's operators on the branch of 0.4.2, who vote to forget a night | Weaker, as the gate demands. They vote only once all faults have played, and only if a member that lacks the night is not present. The checker then excuses that night alone |
| The history rig without its flag day | Yes. Every excuse that went was for an old release's nights |
| The history's recorder, which takes an order that the disk lacks as not listed (035c5f12) | Yes. The node gave that answer itself before 394537c0 |
| Endings that name their revisions, in `orders_pending.rs`, `stale.rs` and the simulator | Yes. An unnumbered ending of a second order is now refused, and that is tested |
| A newcomer that sends a reader on, and the outdated node without a quorum's word | Yes. The answers changed with the fixes, and each test pins the new one |
| `own` in `records.rs` and `shown` in `test_recovery.py`, which take a refusal as empty | Yes, as a later comparison still needs the orders |
| `least_disk`, the simulator's tight disks, and the tests that first fill the spare room | Yes. They gain at most the room for one night's terms. The old least disk is now refused, and the test of known issue 157 checks that |
| `nights_without_books_lapse_...` | No, by the new rule. Nights without receipts now lapse when a newcomer opens, even if more than t banks have books waiting |
| `a_night_that_never_ends_holds_later_ones_back_...` | Yes. Its longer wait is the fix of known issue 155, and a new test checks the time that is left to file |
| `test_last_release.py`, `test_switched_reports.py` and `test_unserved_folders.py` | Yes, and the first two are stricter |

## What was not read

- `crates/net`, with gateways, doors and runs of losses, and `crates/tables` with its changed tests.
- The policy, persons and the audit chain, but for their lines in the engine and in `handover/`.
- The page, the commands, Python, the outsiders' proxy, packaging and `.ci/`.
- The node's side of da970251. The changes to notes and reports (1caba23a, ad43c9df, 8d3cd3c4 and 8e0196bf) were only skimmed.
- The other fixes that were copied to the branch of 0.5.1, and the bodies of most deleted tests, which were judged by their names and subjects.
- The rewritten `test_series_upgrade.py`, and the new tests of the gate.

## The last changes

Another model read the last changes to tests, the rule for an empty night's alerts, the limit on arenas, and the mark of a restarted job. It ran nothing.

| Change | Verdict |
| --- | --- |
| A withdrawal that names its revision, the count of stores, the page's mocks and the generated client's keyword | As strict. `a_settled_consortium_reads_the_same...` has lost its check that no night of the order is missing |
| `test_a_new_note_replaces_none_that_could_not_be_read` | Weaker, since a book's record has its own table. A unit test in `results/noted.rs` now covers the other notes |
| Only a night of the same series silences an empty one | Sound |
| The limit on arenas | Sound. Under a very large limit it raises glibc's own cap. `test_binary_files.py` failed three times without it |
| The mark of a restarted job | Better, but it has two gaps, of which one was real, and is [mended](book-record-and-verdict.md) |
| The browser's tests | The filter missed the test of `proposals`, and now takes it |

One change came after that reading. `test_a_breach_stays_unconfirmed_if_the_others_have_discarded_its_night_first` failed once under load, as the others had discarded the second night too. Its term can begin at the clock that is set back, and was one second. It is now 100 s, and the assertions are as they were. Two tests that use `discard_the_first_night` then failed in the same way, and it got the same change.

## A later reading

A third model read what was left. It wrote none of it.

| Subject | Verdict |
| --- | --- |
| The terms of 100 s in place of 1 s (35054488, and the change before it) | As strict. The first night is five days old on the clock that is set back, so it is due under either term. Only the hold before its discard grows, from 0.1 s to 10 s. The tests still wait until every node has discarded it, and assert the same. The later nights must outlast that wait, so a wait of over 100 s could still fail the test. It cannot make one pass |
| The lost check of `orders[0].missing` | It depended on how long ago the folder was converted. `test_old_folders.py` converts that folder as it runs, and now asserts at every bank that no night from before the conversion is missing |
| The old epoch's dealings | Settled by 82963abe, which drops them in the conversion |
| A forgotten manual session, and an approver that withholds its vote | Each costs only time, and a quorum's `cancel` or the night's own cut-off ends it |
| The serial of a new note | It could replace an unreadable note if the clock had been set back. It now comes from the keys |
| An order's `last_night` in a record | The digest leaves it out, so the owner alone could have put another program or other tables in it. It is now kept only with the order's own program, and the tables that the ledger names |
| `recover` and a result past the bank's term | The guessed race was not the cause. A term begins anew on an empty disk, so any result that the others discard while the bank is down was missed for a whole term. An order's night is now judged by its date, and [the limits](../docs/reference/limits.md) have the rest |
| A confirmed `publish` that needs reviews | It is now done once it is listed, and its details compare only tables |

## The tests that pieces, screens and encrypted books changed

A fourth model read the changes to existing tests from 35054488 to ba0b02fa. It wrote none of them, and ran nothing for this reading. In that range 42 long names of tests went, and all but four of them were about packed shares.

| Tests | Is one as strict left? |
| --- | --- |
| Every drawn scenario, in which a book is now long from 256 bytes on | **No.** No seed sets `has_short_books`. So books that travel whole, as real ones do up to 4 MiB, now meet random faults only with a few lanes. Before, they had up to 1,200. `books_that_travel_whole_break_no_promise` now draws 40 such seeds, but no campaign does |
| The two tests of `books_held` in `crowds.rs`, which pin short books | Yes, for short books. With long ones they failed, because a book that waits for disk can miss an overdue seal. It had no receipt, so no promise broke. `waiting_books.rs` and `tight_disks.rs` bound the disk with long books, but no test has twelve such nights |
| The thin bank, which pins short books | Yes. Its long twin needs a cut-off of 200 s in place of 120, which is [a cost of pieces](long-books-in-pieces.md#wrong-guesses) |
| `liars_break_no_promise` | Stricter. It has the same seeds, and all its old demands. Only a demand that was new moved to `cheats_with_long_books_break_no_promise` |
| `members_that_die_between_folds_...` | Yes. It has the same seeds and deaths, and one more filer. Its two lost demands were about rungs. `t_members_die_in_the_midst_of_a_fold_...` makes sure that a death meets a fold |
| `filers_and_their_cheats_break_no_promise` | Yes. Half of its nights are encrypted, where three quarters were packed, so plain books get more |
| The sample of crashes, which demands no pieces | Yes. It demands what it did before |
| The memory in two tests of `crowds.rs`, and in the test of what liars leave | Yes. A node still has one and a half times what a night asks |
| Heavy requests, and the checks of masks and privacy | Stricter. They count pieces, and follow the steps behind a screen. What went was about packed rows. No check looks at a fold's ciphertext, which is public |
| The machine's harness, and `differential` | Yes. A plan without screens must still take exactly its cost, and any plan exactly what it asked for. Each program still runs twice. `random_sums_over_filers_are_exact` has the encrypted filers |
| The simulator's `packing.rs` | Four tests have twins in `encrypted.rs`, and the known issue now passes. Four were about lowering. A draft that is released late has `a_draft_that_a_carrier_held_back_...`, on plain books |
| `a_member_that_lacks_a_book_sends_no_row_until_it_has_that` | **No.** It was not about rungs. A row without one book still differs from the true row by the member's share of that book's key. No test now asserts that such a member stays silent |
| The protocol's `packing.rs`, and the node's `filers_rungs.rs` | Yes. The undo and the blobs are in `encrypted.rs`, unsigned revisions and losses in `rules.rs`, and the rest in `filers_undos.rs`. **That last file has only plain books**, so no test of the real filer shows that an encrypted undo is the same packet. The protocol's `a_fault_that_passes_every_check_...` shows it for the header |
| The sharing's `packed.rs`, and the proof's tests without a packing | Yes. The packed opening is gone, and each forgery is still tried. The pad's bound is halved with the number of dealings, and the test of an undo guards that |
| `a_carrier_that_takes_a_packet_and_does_nothing_is_soon_left` | Stricter. It counts questions that a clock paces, so load could fail it |
| The limits in `admission.rs` and `readers.rs`, and the sizes of slips | Yes. Each pins the new figure from both sides, but for one slip, which may now be from 200 to 250 kB |
| A kept night's dealings in the conversion, and blanks in a layout's sample | Each asserts the opposite, as its change meant. The gate of 0.5.1 makes the first safe |

Two changes had had no reader.

| Change | Verdict |
| --- | --- |
| a7e22c7d, a gateway's tags | Sound. The node signs both shares, and the gateway's is fresh, so no leg can be replayed. A tag covers its message's number. Only addresses from rosters and notices count as dialled, and no connection migrates |
| f51090e9, the mark before a book is sent | Sound where the bank has an order. The revision is asked for before the book is read, so a race can only refuse a book. A mark does not tell "no order" from "unknown". So a book that was read without any order, and lost with its disk, is read with the layout of a first order that is set meanwhile. That was not reproduced |

## Long reports, floors, sooner cuts and subtotals

A fifth model read these changes, up to 2e737c92. It wrote none of them, and ran no test. It found no leak, no lost data and no right that is passed by.

| Change | Verdict |
| --- | --- |
| 007831a3, a report that saves only its breaches | Sound. Every line with a breach or a change is still saved, and so is every suppressed group. The counts come from those lines alone. The places of release 6's cures are mapped in order, which holds because a cure is doubted only after it is saved or noted |
| The same, readers that share a report | Sound. Each reader passes the guard and gets its own audit line first. The key has the one right on which a report depends. A slot closes before its work begins, and a refusal is never shared |
| The same, the workbook's writer | Sound. It writes no formula, and all text is an escaped inline string. It no longer checks a sheet's name or a text's length, and relies on the limits of tables' names and labels. No spreadsheet program has opened its files |
| e4c587cb, `group-nets` | Sound. A list with only `nets` gives the text that it gave before. A filer's blank or `public` does not cover `group-nets`, and `group-nets` does not cover `nets`. The guard on unreviewed groups stays |
| b6d78348, merging a catalogue by place | The same job. Rows, groups, sums and guards come in the old order, and no map's order decides anything. This was compared by reading, and no test runs the old code beside the new |
| ad77dfed, the shortened test run | Sound. Members shorten alike, and a job that no longer compiles runs whole. A long series that is warm is tried only cold |
| b972e20d, 375152a7, 6d2eee38 and the memory for readers' pads | Sound. The estimates were not checked against a run |
| be47ae17, a word on the floor | Sound. A silent order takes its series' floor, and terms in force are not asked. A publisher's terms have the short text at any size, so a series from release 6 keeps its terms. From 200,000 groups on its nights get the long text, as was meant |
| ae7af08d, a filer's floor | Sound. A pin and the floor's check know the clearing text by one function. `init` refuses a folder that exists, so it cannot clear a floor. A new filer that names none trusts its first night |
| 72cc213c, a night that is cold by itself | Sound. The choice takes only the job, the number of banks and constants, in whole numbers. Members and filers compile through one function. So the estimate of disk now decides the plan, and must not change within a rulebook |
| 975a89ad, the screens' totals across attempts | Sound. The totals only grow, stay within the terms, and need t+1 members. A member whose count is higher in a new attempt votes again |
| ee5c3e44, sooner cuts | Sound. A call stands until the fold in flight has ended or is spoilt, and each tranche still gets a mask of its own. Masks were always sized for a quorum of dealers. No undo or carrier changed, so their tests stand as they did |
| bf3d2726, offers for filers of release 6 | Sound. It adds one constant field |
| 45aed2b6 and 63282959, subtotals and units | Sound. They decide only whether a book is refused, and change no figure. No released layout has `may-be-blank` |
| de2f75e7, a job that began without an order | Sound for a job that is started again. **At that commit, a job that keeps running still has the gap.** Once the node has taken its book it sends `Tidewater-Resent: true`, which names no order, and for which any first order passes as unchanged. It takes a lost disk and a first order in that time. It has since been fixed in the node, and so for `submit` too: a bank without an order must have approved the night by hand, and a first order then no longer passes for unchanged |

Two things cost only time.

- A bank may have set a fixed catalogue of 200,000 groups or more under release 6, which no quorum had named by the switch. It keeps the short text when it gives that catalogue again, while the other banks get the long one. Their terms then differ until it names a floor with them, or changes the tables.
- A series from release 6 with a publisher must state its floor when it changes its publisher's key, as those are new terms.

A search for repeated code gave 29 pairs. Only one has the same logic: two tests in `test_night.py` move an order to `--follow` in the same words. The others are signatures of traits and routes, conversions for serde, lists of variants, and tests' last assertions.

## Screens, pieces, encrypted books and secret keys

A model that wrote none of them read each against its design's traps: the pass that finds screens with the machine's counts and `Want`; the dealer, download, hearing, exposure and repair of pieces; the sampler, statement, strips, rounding and fold of encrypted books; the tree and guards of `matched`; and the batched comparison of records. It found no wrong answer or leak. It also read the policy and the second person's confirmation, and found nothing.

| Find | What became of it |
| --- | --- |
| A filer's pin took any floor, so the members could remove one unseen | A filer keeps to one floor |
| A new attempt forgot what the screens had called for | It keeps that |
| A carrier encoded a book again for each late member's strip | It keeps the encoder |
| All members pack their archives at one moment, under a lock | They wait until no session is open or approved. It is not timed on a large index |
| An exposure downloads from all holders, where t+1 would do | Open. The reserve covers it |

| Changed test | Verdict |
| --- | --- |
| `a_cold_sessions_first_lots_…` | **Weaker on purpose.** A session of 20 lots no longer plans its first for a quorum, which the test now asserts. The simulator's test of the slow cold night that this once cured is unchanged |
| `a_false_repair_gets_fresh_masks_…` | Stricter. It runs on short and on long books |
| A new attempt's stock in `screens::` | It follows the change above |

## Orders in the engine, one entry for each night, and books before stock

A model that wrote none of these changes read them. It found no wrong answer, no loss, no leak, and nothing that makes two ledgers differ. It ran only the tests of its one fix, so every other verdict comes from reading.

**One bug was mended.** `roster wait --fingerprint` ended at once if the node had not answered yet, where `roster wait FILE` waits. A newcomer that ran it right after starting its node could meet that. The test of the members' guide did, and had gained a `status --wait` that hid it. That line is gone, and `test_the_wait_for_a_fingerprint_outlasts_the_nodes_start` failed before the fix.

| Change | Verdict |
| --- | --- |
| The standing order as a task of the engine | Sound. Each branch of the old loop has its counterpart. The policy and the earlier rosters' names are checked in the host's chore before every approval. The peers' clocks, published holidays, the scale of a publisher's tables and the order's being in force are checked as before. Nothing runs before the engine has caught up, or once a quorum has left the release |
| Its chores | Sound. A step starts again after each chore, on that turn's status. Each answer has a key that names its inputs, the host's word holds for one try, and a new roster has a new engine. Documents are decoded only in chores. The stored order is unchanged |
| One entry for each night | Sound. The lasting state keeps its format, and `Nights::after` cannot fail. It drops only the extension of a name that is used. Only a switch takes a name back from `Open`, and only an unsealed session's. An entry needs a quorum to begin. A liar can keep one alive for its extension, as before, and only with a row of its own |
| Pieces as chores | Sound. Each piece is compared with its list inside the chore, and one mismatch withholds that chore's pieces and halts the node. A party orders each piece once and has only a window open, so liars can pin t windows of memory, and hold up the stock only while their own pieces are first computed |
| Checks of long books as chores | Sound. A full pile only queues a check, and the ack follows its finding. A finding is dropped if the dealing was replaced or its shares were restored. A session that lacks a complete book does not rest |
| Steps of lots | Sound. The first step of a turn is taken whatever its size, and no step was found that is charged on every turn without progress |
| Fewer saved wires | Sound. Stock is erased only before the resume point, and a restart replays the same steps on the same inputs. At a prompt member that point is less than half of the replay's span behind |

None of the following was reproduced, and each costs only time.

- A member of a cold session with a wide window has up to half as much slack after a restart, before it is left behind.
- A late proof or late pieces in one session put off the lots of every session at that member, also of a sealed one.
- An order's chores share their threads with the bank's own proof. With one core, an approval waits for that proof, and pieces wait for a long catalogue to compile.
- The order reads its tables from the disk within the turn, and the approval compiles there as it did before.

| Changed test | Verdict |
| --- | --- |
| The simulator's series | Stricter. It runs the real order, and checks each approval's time and terms. Its wait for a liar's publication now leaves out liars that are down, silent or lie in other ways, which only the new runs under faults have |
| The ledger's tests and invariants | As strict or stricter. One test now carries its night by real votes |
| A dealer's pieces | Stricter. A miscomputed piece is tried both in a chore and in the turn |
| `a_turn_computes_only_so_many_heavy_answers_…` | Gone with its mechanism. The window of orders has its own test |
| `stock_waits_while_pieces_are_late_…` | As strict. It follows the wait from two seconds to three |
| `test_a_breach_stays_unconfirmed_if_the_disk_is_lost_right_after_the_discard` | Weaker in one point, and rightly. `recover` may now name the discarded night and no other, as the limits say. The check of the breach is unchanged, and the test of a backup's night still demands success once the record is stored |
| `tests/deployment.rs` and `tests/roster_guide.sh` | As strict, now that the wait is gone. No assertion changed |
| `test_the_manuals_daily_job_runs` | As strict. Its amount follows the range in the guide's layout |

It did not read the simulator's new tests of orders, the node's pages of status for orders, the frozen layout of release 6 itself, or the journal entries of these changes.

## The cipher's transforms, visits and the last changed tests

A model that wrote none of them read the product by transforms, and the gateway's way in for filers as far as the hand-over of a visit. It ran nothing, and found no fault. A coefficient stays below 2^47, and the two primes' product is over 2^59. Only the bank's own key can park a tunnel for visits, and only on the inside port.
It did not read the copying of a visit's bytes, or the filers' share of the uplink.

It also read three changes to the history check. The unknown positions above 4,096 groups are a documented limit. `recover` may miss an order only if that was never confirmed. And a query's nights are compared in the order of their seals. It did not read the wait for a forbidden book's refusal.

The four tests of 0.5.0's manual, unchanged from 866a187b, pass with this release's binaries and no policy.
