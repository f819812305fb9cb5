# A review of release 6's tests

A model that wrote none of the changes read each test, checker and excuse that was changed or deleted between `053f4322` and `73ad0309`, and those of the two commits on audit lines and named endings that came next.
It asked whether each is as strict as before, or hides a bug. It then judged the fault tests that were loosened late in release 5, after [the last review](review-of-release-5-tests.md). A verdict is from reading, unless it names a run.

## Checks that outlived what they allowed for

None of those changes widens a margin, changes a seed or adds an excuse. But fixes left these behind, so a bug that came back would pass, or a sound run fail. The reviewer mended each, and [a second reader](#a-second-reading) checked that.
The simulator's 56 tests of kept nights, records, handovers and crashes pass without the two excuses.

| Check | What is wrong |
| --- | --- |
| The simulator's check of kept nights | Any night may vanish once more nights than the cap have been seen. Nothing is evicted now |
| Its check of acks | A member may ack a book without its record, if the bank is at its cap. No receipt is given so now |
| Its count of "restored parties that would not abandon" | That refusal is gone. The seeds' test still sees the count, since it takes any other refusal for it |
| The history checker's `Abandonment` | It wants a restored node to refuse a vote to abandon. That vote is now safe and is taken, so a sound run can fail |
| The lab's client | It stops at an accepted book without a receipt, which a node now shows if the certificate names that book |

## Weaker, because the product promises less

| Story | In 0.4.0 | Now |
| --- | --- | --- |
| The log stands still in a night's last hops | Ready members certified | Nobody does. In return any quorum can abandon |
| A dead bank's book is pending at a timed cut-off | The seal came early | It waits for the cut-off |
| A bare `schedule clear` on a restored disk that has not caught up | It ended that disk's only order | It exits 3, and wants the prefix |
| A bank's records are at their cap | It got a receipt | It gets none until there is room |
| Small disks, and a night in which no quorum submits | Its books got receipts | They wait for a quorum's |
| A night would keep more than the cap or the budget allows | An older one was evicted | It keeps nothing. So the simulator's cramped disk now has room for the earlier ones |
| A bank that did not count asks a query | It got private rows, which was a leak | It gets none |
| A side whose rows are all negative, under `--negate` | Taken | It needs `--ignore` |

The tests of signing ahead and of forgone books went with those mechanisms. The simulator now fails any signature that comes before the ledger's choice, which is stricter, and their stories of crashes and restores remain.
Of the recorded exports that kept their bytes and options, none went from refused to taken, and none changed its net.

The other changes give a revision, a release's number, a file's mode or new words to the same story. Several are stricter: six wipes in place of four, catching up before the seal, and faulty files without control totals.
The tests' `ready` asks for `--until active`, which is all that `status --wait` meant before. Ten of the 21 expected failures on real processes are marked `racy_issue`, which no outcome fails.

## Loosened late in release 5

| Commits | Verdict |
| --- | --- |
| `64da94e9`, `e02fc26e`, `f6c5599d`, `5fa8393c` | **They hid known issue 56.** The simulator gave a kept night up if too few honest members brought shares into an epoch, and did not ask why. See [below](#later-changes) |
| `44d1c5de`, `27635e9d`, `b2168e7f` | Sound, since a real node offers what its archive leaves. The evictions near them were a bug, which is fixed |
| `79e551cb`, `a1360940`, `fb744042` | **They hid a bug:** books were given up early. That is fixed, and the simulator is strict again. The history checker still allows any seal a second early, since no client can see whether the ledger has a book pending |
| `879468bb`, `a8f38177`, `5cdbeaf3`, `bb12247c` | **The first two hid a bug:** receipts without records. That is fixed, and the excuse is above. The rest spares only liars |
| `e21c9728` | It hid the loss of an unconfirmed ending. The excuse now covers only an ending that names no revision, for which its test shows that no rule can do better |
| `053f4322` | It passes no breach, but skips a node whose approval has no answer and that names nobody. Nor does it mend the cause: a client that waits 20 s for a decision reads no status meanwhile. [Both are mended](bugs/history-stall-went-unseen.md) |
| `e4038ecb`, `278cd846` | The wider margins are for set-ups that race a real cut-off. They hide no bug, and end no race. **Less coverage:** no cut-off can now fall during the staged switch |
| `28beb96d`, `238dbc41` | The old store's syncs are those of any restart. **The second hides a small bug:** three probes that are killed or time out end a staging for good. The status says so |
| `2e51830b` | The wait of five minutes is promised, and the simulator tests it. It hid no bug: such a run ended clean after 335 s, and the plan is allowed again |
| `44564c7d` | It spares only a liar. An honest bank in that state is known issue 33 |
| `980c655b` | Sound. The request that is broken off gets `unavailable`, which means to send it again. Readiness is gone |
| `7c4ae162` | Sound, and it added a check. A night that gets no extension is still held to the later cut-off, which can only raise a false alarm |
| `282f2c56` | Sound. `test_kept.py` submits to a query, and is told that it takes no book |
| `768fbb14`, `e1d1df1e` | Sound. They change what a figure means, and no promise |
| `ebc5de93`, `7cbd8d80` | Stricter |
| `6402f020`, `894d8b2c`, `b9ce178a`, `65721fe4`, `934df961`, `bf5ed913`, `df6b6c34`, `7c914b43`, `0b91fd72` | Sound. Each follows a documented answer, restores a story's path, or was tightened again |
| `2f063082` | It changes only the guide |

## Later changes

The same model then read the changes up to `1f7a908a`, but not those on the branch of 0.4.1.

| Tests | Verdict |
| --- | --- |
| The simulator's kept nights across epochs | Stricter. A night is given up only for a lost disk beside t faults, and no member is excused from catching up. Its operators again forget such a night before they close the epoch, so no seed has it meet a second switch. One fixed story does |
| The two of the wait for holders at a switch | Gone with that wait. Their successors have a member sleep through the switch |
| `test_last_release.py` | **The product promises less:** an outsider that has only 0.4.0 worked after the switch, and now exits 7. The test checks that, and the manual says it |
| `no_change_takes_away_the_holders_…` | As strict, under a cap that no copy fits. It no longer asks the newcomer for the stage |
| `test_a_reader_is_told_that_its_part_is_lost`, and two of `recover` | They rotate the key, so that no copy opens and their old path is still tried. The first also hides the copies with a relay, so no test has that answer from an unaltered listener |
| `test_an_old_part_is_read_after_…` | Its refusals moved to a test of their own, which waits for the first. That lets a passing wrong answer through |
| `test_an_old_result_that_only_a_dead_member_has_…` | By its author's account, it now waits for the newcomer before its faults. Not read |
| `test_a_discard_before_recover_…` | **Weaker, by its author's account,** though unchanged: copies can now give the results that it wants from records |
| `Stage::Near` in the tests of handovers | The same stories with one more step, and a new check that no stale word chooses a roster |
| `schedule holidays --remove` of a day that is none | It warns and exits 0, where it exited 2. A repeat needs that |

## Runs of the history checker

Its new options ran in a development build, at a load of about 300 on 32 cores, with `--cells 30`. Each was clean. None had the copies of results or the carried bases, which came later, and none had 17 members.

| Banks | Nights | Options |
| --- | --- | --- |
| 4 | 3 | `--seed 2 --abandoned 0,1 --held 0,1` |
| 4 | 2 | `--seed 3 --faults wipes,restores --whole-folders` |
| 5 | 4 | `--seed 3 --handover 2 --faults disks --whole-folders` |
| 5 | 3 | `--seed 1 --handover 2 --removes --handover-in 70 --filers 1 --readers` |
| 5 | 5 | `--seed 22 --handover 4 --removes --cancelled 1 --faults kills,disks --whole-folders` |
| 8 | 5 | `--seed 21 --overlap 2 --handover 3 --removes --handover-in 60 --abandoned 1 --held 1 --faults kills,pauses,outages,disks,lies,sleeper --whole-folders` |

## Whether the limits on files can be avoided

[That entry](faults-that-a-file-shows.md) says that four faulty files have the very bytes of a sound book. That is right: each twin is a book that some bank could have, and no reader of those bytes alone can tell the two apart.
We ran `check` on files of the last three kinds, and it took each.

The argument shows no more than that.

- The files that are refused have sound twins too, such as three trades of 123.45, 678.91 and 802.36. So the line between the two lists is a choice of how many false alarms to bear.
- A further word from the sender does tell them apart. Control totals are such a word for all four. A layout that named the id's column, or fixed the amount's places, would be one for the last two, once and for all nights.

So these are limits of a file that comes with no such word, and the manual's row gives that way out.

## A second reading

Another model, which wrote none of them, checked the first reviewer's own changes and all others up to `d019f933`. It mended three tests, and nobody else has checked those mends. Each passed three runs of three.

| Test | Verdict |
| --- | --- |
| `test_a_discard_before_recover_…` | **It was weaker, and failed now and then.** At a load of 200, its excuse for audited discards spared both results in two runs of three, and one in the third. With none left, its last step failed. **Mended:** nothing is excused. In one case no copy opens, and `recover` must bring back exactly two results, as at first. The other has copies, and a term that grows with the load |
| `test_a_newcomer_without_a_copy_…` | **It was weaker:** any answer passed before the right one. **Mended:** each must exit 3, and say either that or "catching up" |
| The small node's private case | **Weaker.** It is known issue 51, and no outcome fails it, so no ordinary test had a small node meet private outputs. **Partly mended:** one now does with 1 GiB. We did not run it without `d8f2f7bd`. Only a fix of the node makes 512 MiB strict again |
| `test_an_old_result_that_only_a_dead_member_has_…`, of known issue 4 | **Weaker, but rightly.** It waits for the newcomer before its faults, which are already two where t is 1. Without that wait the newcomer may lack the copy, though it passed three runs of three |
| Its `roster follow` | **It excuses a small bug.** The command exits 4 if the node has already followed, where other repeats exit 0. Let it succeed, and drop the excuse. The check of results is unchanged, and two other tests need `follow` to work |
| `a_schedule_survives_a_restart_…` | Nearly as strict. The result must now agree with the fourth bank's answer, which is stricter. But that book may be shut out a second before the cut-off: drop the `- 1`. The first three books still race the real clock, which only a moved clock would end |
| The history checker's `Abandonment` | Sound, as the refusal that it checked is no longer promised. `Agreement` catches the second verdict that the refusal guarded against, and three fixed stories of the simulator abandon after a restore. The checker does not require that such a vote is taken |
| The recorder's wait for filers | As strict in its checks and its bound, and it repeats a rerun that it used to drop. **Less coverage:** a cut-off by hand now meets a filer's correction only when that bound runs out. Some nights should cut off without the wait |
| The simulator's check of masks | Stricter. `by_precision` lays a row out as `Grid::new` does, so it compares the true values. No test pins the seed that showed it, `kept --handover --largest 7 --from 1026` |
| The page's selector | As strict as it was meant to be. A tile's tone is on its figure, so the old selector could never find the note. Both are now checked |
| The weight of `under_kills` | As strict. It changes no limit, workload or seed, though the test meets less load from its neighbours |
| `test_last_release.py` | Stricter: it adds the outsiders before the switch, and their move. The manual of 0.4.0 already let a release need newer clients. Only the filer is tried with a stale wheel, and no reader or publisher |
| The checker's tokens under `--whole-folders` | A new excuse, for the one token that a backup may lack. It spares no ended token, and no earlier kind of run |
| The simulator's two dropped excuses, its count of votes to abandon, `Stalls` and `Coverage` | Stricter |
| The lab's client | Sound. It goes on only if the night has a certificate |

## Whether three more limits can be avoided

The same second reader checked these arguments.

| Row | Verdict |
| --- | --- |
| [A night lapses on disks for less than two](bugs/lapsed-night-blames-punctual-banks.md) | **A limit.** Nights that lack a quorum can come without end, and a late bank looks like an absent one. So a finite disk must drop one, or stop those that have a quorum. The ledger drops one only after its cut-off, with no receipt, and when the budget needs it. A design that held less for such a night would move the threshold, and not remove it |
| [An ending without `--revision` can be dropped](bugs/endings-dropped-at-a-stop.md) | **A limit.** Take a saved ending, and a decision in the ledger that its disk never saw. If the decision came first it must end, and if the disk is a backup from before it, it must stand. Only a clock tells the two apart. The command has not exited 0, so nothing confirmed is lost |
| [A filer's key tests guesses at the books of 0.4.0](bugs/filers-key-tested-guesses.md) | **Partly a bug.** The argument shows that those labels cannot change, but not that an honest listener must give them to the key alone. On real processes it does so after the switch. It could ask the caller for the saved receipt, at the cost of old proofs for a filer that has lost its folder. The limit is only a thief who has a lying member's help, or who fetched the label before the switch |

## The scripts that showed the bugs of 0.4.0

The second reader ran all 149 once against `d019f933`, without their controls, and 141 held. Those that stage a release had 0.4.1 as release 5, so they say nothing of a package that has 0.4.0.
Three show known issues 33, 36 and 41. The other five no longer fit:

| Story | Why | What stands in its place |
| --- | --- | --- |
| A `cutoff` or an ending runs again | It needs a bare `cutoff` after a second approval, which is refused | It holds with revisions, also when the stale `cutoff` and `cancel` have none. `test_endings.py` has the stories. A bare `revoke` or `clear` still ends what stands |
| A book counts although its job exited 4 | The same refusal | It holds with a revision, and an unchanged check |
| An ending is dropped at a stop | Its `cancel` is bare, which is the limit above | It holds with a revision |
| Two endpoints' rights | One half is fixed. For the other the manual changed, as its finder allowed: any token gets tonight's name, which the status shows too | `test_a_read_token_previews_an_order`, for the first half |
| Receipts without records at the cap | It fills the cap with refused books, which now leave at most three notes a night. We stopped it after 16 minutes | `a_book_whose_records_find_no_room_…`, `a_bank_whose_results_fill_its_cap_…` and `an_order_whose_record_finds_no_room_…`. They are stricter in wanting no receipt, where a warning used to pass. But they lower the cap, so no test has real processes reach the true one |

## A third reading

A model that wrote none of them read the changed tests from `d019f933` to `0808ec19`, and ran none. It left out the golden files, the recorded exports, the recorder, and most tests that moved out of `tests/known_issues`, among them the two of a leaver that now wait longer than 40 s.

| Test | Verdict |
| --- | --- |
| `test_a_night_near_its_cutoff_…` | **Weaker.** It excuses a late night whatever made it late, so a node that takes no book until the cut-off passes. Add a case with a moved clock, in which the night must not be late |
| The history checker's series | Stricter on jobs, readers and queries. **Weaker in one place:** it no longer compares the counted banks with the certificate's inputs, unless a bank has a receipt |
| `test_damage_that_the_last_release_bears_…` | Stricter on the report. **Less coverage:** it damages the positions in place of the book, and release 5 no longer starts on the damage |
| `series/tests/doubts.rs` | **The product promises less.** Unmeasured limits were dropped at the switch, and now only stop the staging. Known issue 76 shows the gap. Known issue 29 became a limit, whose test shows only that the signed bytes are the same |
| `nights_that_keep_lacking_books_…` | Sound. The old story needs a night to open that the fix holds back. The new one requires the switch, and that night's result |
| The two of copies that do not fit | Stricter on who is waited for, and the absentee must get the result. No night runs during the wait any more |
| The salt's erasure | Stricter. It first finds the salt, and then seeks three spellings in every folder, log and error |
| The simulator's secret tables | As strict. The same four tables were allowed under `archive/` |
| The flag day's helper | Sound. It takes the manual's step, and fails if the check never passes |
| The second reader's three mends | Each is stricter, and none keeps an excuse |
| The recorded history | Every forgery stays, and seven are new |
| `absentees.sh` | Its kills now thin out until the change gets through, as the limit on such kills allows. It newly fails a victim that dies of anything else |
| The tests of rates | The same bounds on a virtual clock, so they no longer cover real threads' timing |
| The simulator's epochs and its count of floors, and the tests of consent, held nights and the last room | Sound. Each follows a changed rule, and keeps an exact check. A held night now opens 15 s later |
| The `- 1` in `a_schedule_survives_a_restart_…` | **It may stay,** against the verdict above. [The promise](../docs/internals/promises.md) allows a seal in the last second while no book is pending, which a client cannot see. `a_pending_book_holds_the_early_seal_off_…` checks the rest |

| Row | Verdict |
| --- | --- |
| [Room for the copies](bugs/copies-pass-their-cap.md) | **A limit.** With finite disks a change must wait, or drop a result that nobody discarded. Smaller copies would only move the threshold |
| [A night that has a receipt and never ends](bugs/late-nights-put-a-change-off.md) | **A limit** while there is no resharing, since only a quorum may void a receipt. **Its second sentence is a bug:** two hours is a chosen margin, and a timed change already holds such nights back. Members could agree on that time themselves |

No row was added after `20107d1e`. One became known issue 54.

## A fourth reading

A model that wrote none of them read these.

| | Verdict |
| --- | --- |
| [The wait for a publication that crosses the switch](bugs/series-late-publication-crosses-the-switch.md) | **A limit.** The released binary has confirmed it, and each way but waiting certifies on tables that someone did not mean |
| [An `--until-agreed` that is set after the staging](bugs/series-switch-misjudges-until-agreed.md) | **A limit.** Its test shows two histories that need opposite answers and leave the same state |
| `test_a_job_that_may_only_file_repeats_its_book_…` | Sound. It asked for exit 4 on a book that had counted, which was the bug |
| [The simulator's four changes](bugs/simulator-blamed-sound-runs.md) | Sound. The one new excuse holds only in a closed epoch, and the next must make it good. The excuse for a full cap is narrower than before |
| The tests of the oldest report, of a bank that joins again and of several rotations | Sound. Each was an expected failure, and now checks more. The second gives a new option, as only the bank can say that a key is gone |
| [A last line with nothing but an amount](bugs/files-footer-took-a-blank-cell.md) | **A limit.** Under `--footer skip` it equals a sound file with a hash total |
| A `file` token's keyless repeat, and Python's job that does not wait | Sound. Each asked for exit 4 while the book could still count. Each still ends with an exit 4 that is true |
| `test_one_wrong_clock_ends_no_approval_…` | Stricter. Its sign of the fault was a step back that a fix has removed, and which it now forbids |
| `test_every_node_is_wiped_in_turn_…` | Sound, although it adds a wait before a fault. That is the manual's last step of a restore. Without it all four disks were lost at once, for which nothing is promised |
| `test_kept_nights_stay_within_a_small_nodes_disk` | Sound. It has room for one night in place of none, and a simulated test holds the bytes against the disk |
| `a_book_that_is_filed_during_a_stop_…` | Sound, by another model's reading. No assertion changed. A stop in the book's own batch drops the reply, so "may have taken effect" was true |
| The simulator's cramped disk beside a flood of records | **Narrower.** It no longer holds that liar's records against the disk. They were there before the disk was cut, which a real node's offer allows for |
| The time of the result in `a_schedule_survives_a_restart_…` | **A second wider,** and justified, by another model's reading. The promise allows a seal in the last second, and under load the result once came before the cut-off. By how much was not recorded, so another cause is not excluded |

The three checks that the third reading found weaker are mended as it asked.
