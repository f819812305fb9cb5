# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed and why one was chosen. An entry describes the code
as it was then, and its figures are of that time. [The manual](../README.md#documentation) describes today's product, and
[Performance](../docs/performance.md) has today's figures.

The last column says whether the decision still stands. Where it stands only *in part*, or was *replaced*, a note at the top of the entry says what has changed.
A gain is often from a single run, or from several changes together: the entry says which. Sizes are for one node, and for 100 banks with 200,000 cells unless
another size is named here or in the entry.

For the shape of the whole, start with [pull-exchange](pull-exchange.md), [ring](ring.md), [dealt-masks](dealt-masks.md) and [log-fates](log-fates.md).
[night](night.md) then shows what they added up to.

## Arithmetic and gates

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [ring](ring.md) | Shares are taken modulo powers of 65521, and each wire has its own precision. | With two other changes, a night sent 871 MB in place of 4,756. | Holds |
| [comparisons](comparisons.md) | One gate for all thresholds. It looks up four bits at a time, and its tree works on one digit. | 10 layers became 4, and the stock fell from 1,373 MB (calculated) to about 160. | In part. See [window-gate](window-gate.md) and [steps-in-flight](steps-in-flight.md) |
| [window-gate](window-gate.md) | An alert with a small limit compares only its low digits, and tests the high ones for equality. | 802 MB a night in place of 998. | Holds |
| [shared-masks](shared-masks.md) | Products with a common operand share its mask, in a *bundle*. | About 51 bytes a product in place of 74, at 16 banks. | Holds |
| [risk-measures](risk-measures.md) | Goldschmidt's method for division and roots, selection by digits for medians, and an item for whole matrices. | A root takes 27 layers in place of over 100. A 100 × 100 product sends 5 MB in place of 81. | Holds |
| [recipe-for-a-gate](recipe-for-a-gate.md) | No public node gets a gate, and a gate on one bank's row is refused when it is compiled. | A trial gate that followed the recipe gave a wrong result and a panic. Now it gives neither. | Holds |
| [matrix-kernel](matrix-kernel.md) | One matrix kernel over a trait of lanes, which reduces once for each output. | 17 times the first version's rate in 2^61−1. | In part. Only `field` programs use it |
| [rejected-savings](rejected-savings.md) | Packed sharing, opening before the seal and some twenty other savings are not built. | Nothing. It says what each would save and cost. | Holds |

## Inputs and their proofs

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [dealing](dealing.md) | Each section of a dealing has its own check, which is hashed into the next challenge. The dealer works in stripes. | A cheat cannot pick its secrets after seeing a challenge. A large dealing takes a third less time. | In part. Its figures are for fields |
| [honeybadgermpc](honeybadgermpc.md) | No commitment to each share: public-key work is done once for each batch. | It shows that proofs for each share take 99% of that system's dealer. | Holds |
| [headers-and-dispersal](headers-and-dispersal.md) | Only a header's digest goes in the log, and shares travel while it is ordered. | With the ring, the slowest receipt took 7.2 s in place of 21. | In part. See [pacing-the-stock](pacing-the-stock.md) |
| [input-proofs](input-proofs.md) | Each bank proves its own bounds, with a fully linear proof. | The check needs no stock, and one opening. | In part. See [claims-in-a-ring](claims-in-a-ring.md) |
| [bank-supplied-products](bank-supplied-products.md) | A bank deals and proves whatever depends on its input alone. | The level `cells` needs no stock, where it took 61 million items. | Holds |
| [claims-in-a-ring](claims-in-a-ring.md) | The compiler works out the digits in which each claim is checked. Three squares show that a value is not negative. | A book deals 2.1 MB in place of 4.2. | Holds |
| [filers](filers.md) | Members fold filers' books into one masked total, and forget them. | No node keeps 20 GB of books (calculated), and a lost disk repairs none. | Holds |
| [filers-rate](filers-rate.md) | The next tranche is carried while one is folded, and a crowd's last books wait for nobody. | 1,000 filers at 16 members take about 10 s less. | Holds |
| [filers-held-up](filers-held-up.md) | A quorum confirms an old receipt afresh. Transfers are compared with each other, and have no minimum rate. | An honest upload beside 500 cheats takes 66 s in a model, where 62 could stop it for hours. | Holds |

## The stock

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [stock-in-a-ring](stock-in-a-ring.md) | Every item is made in one stage of reduction, even with four factors. | A lot takes five trips through the log. | In part. See [pacing-the-stock](pacing-the-stock.md) |
| [dealt-masks](dealt-masks.md) | Kings' answers are masked by dealt zeros, and no longer by pairwise streams. | A lone liar spoils no slice, for 41 MB a night. With other changes, a night with 33 faults took 66 s in place of 106. | In part. See [spoilt-lots](spoilt-lots.md) |
| [spoilt-lots](spoilt-lots.md) | Holders expose a dealing whose seed is kept back, and a thinly spoilt lot is burnt. | Liars are named once. Later nights take about as long as healthy ones. | Holds |
| [second-rounds](second-rounds.md) | The lots that make up for absent dealers open as soon as the shortfall can be foreseen. | A night with 33 liars that withhold their acks took 40 s in place of 44, and 36 with later changes. | Holds |
| [pacing-the-stock](pacing-the-stock.md) | Dealing is paced by the link, and a lot does without its last dealers and kings. | Pacing alone gained nothing. With the transport's changes, thin banks' receipts took 95 to 161 s in place of 132 to 287. | Holds |
| [slowest-machines](slowest-machines.md) | A trace showed that the stock waits for the slowest machines and links, and not for the engine. Threads get no priorities. | It led to [link-caps](link-caps.md) and [pacing-the-stock](pacing-the-stock.md). | In part. See [trips-in-a-flood](trips-in-a-flood.md) |
| [trips-in-a-flood](trips-in-a-flood.md) | A trace cleared the log of the stock's slow tail. Grades share a block, and two computations leave the last lot's path. A peer's pile of forks is bounded. | None that [three runs](night.md#the-third-release) show. 0.3 s or more was expected. | Holds |
| [last-seconds-of-the-stock](last-seconds-of-the-stock.md) | Fuller links made the night slower, so the transport stays as it was. The roll call is gone, grades fit in a block, and the dead are noticed during the seal. | About 0.3 s each, by the traces. | Holds |
| [attempts-and-audits](attempts-and-audits.md) | Lots belong to one session, only the newest attempt is served, and versions order corrections. | Simpler rules. Nothing was measured. | In part. See [dealt-masks](dealt-masks.md) and [spoilt-lots](spoilt-lots.md) |
| [resident-lots](resident-lots.md) | Up to 240 MiB of stock stays in memory, and is not written a second time. | A cold run of 100 banks on one disk took 377 s in place of 470. | In part. Items are kept, not slices |
| [overloaded-lots](overloaded-lots.md) | Two savings of a message delay were taken out again. | 256 banks on saturated machines filled their stock again. | Replaced by [dealt-masks](dealt-masks.md) |

## The evaluation

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [opening-and-reduction](opening-and-reduction.md) | Errors are located on private combinations of the rows, and blobs are coded in stripes. | Encoding a blob takes half the time. | In part. Its check and masks are gone |
| [openings](openings.md) | About t+1 senders send data, and the rest digests. A short step goes whole, in one hop. | 77 bytes a product in place of 136. One hop for short steps saved 1.1 s after the cut-off. | In part. See [steps-in-flight](steps-in-flight.md) |
| [steps-in-flight](steps-in-flight.md) | Up to eight steps are in flight, in an order that the plan fixes. | A million cells at 4 banks took 4.9 s after the cut-off in place of 7.8. | Holds |
| [cold-sessions](cold-sessions.md) | A cold session keeps only its newest 32 checkpoints. | A further million cells takes 0.7 GiB of disk in place of 4.7. | Holds. It keeps fewer if they span over 1 GiB of stock |
| [cold-dealers](cold-dealers.md) | A cold dealer at its cap on memory drops the shares that it has sent. | A slow simulated night misses its limit in one run of eight, where it missed it in six. | Holds |
| [footprint](footprint.md) | A job's memory, disk and bytes are estimated from its plan. | A node refuses what it cannot afford. Memory is mostly right to within a third, for a night without faults. | Holds |

## The log

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [log-commit-rule](log-commit-rule.md) | Most slots are decided without the coin, and the order waits only for the quickest quorum. | A seal takes 0.91 s, against a floor of 0.85 (simulated). | In part. See [log-fates](log-fates.md) |
| [log-fates](log-fates.md) | A skip is voted on and certified like a block. | With a forker and two deaths, a seal takes 1.3 s in place of 4.0 (simulated). | Holds |
| [log-encoding](log-encoding.md) | A block names its parents by their lags and one hash. | An empty block has under 300 bytes, where its parents' digests would take 3,200. | Holds |
| [log-founding](log-founding.md) | A throwaway log makes the coin's key. | Founding needs only a quorum, and no dealer. | In part |
| [log-private-chains](log-private-chains.md) | Blocks are small, and long votes travel in parcels. A party avoids blocks with a late history. | Under that attack a vote takes 1.6 s in place of 805 (simulated). | Holds |
| [log-patient-liars](log-patient-liars.md) | Each author has a ration of bytes, and a laggard fetches from many peers at once. | A liar adds 5 KiB to a round in place of 160 kB. Far laggards catch up. | Holds |
| [rounds-for-forks](rounds-for-forks.md) | The rounds that prune a pile of forks end with the next snapshot. | An idle log makes under 24 empty rounds in its test, where it made 109. | Holds |
| [rounds-for-rations](rounds-for-rations.md) | Only a parcel's author makes rounds to refill a ration. | A dead liar's backlog costs an idle log 5 rounds in its test, where it cost 114. | Holds |
| [waiting](waiting.md) | The log and the network are woken less often. | A running log takes about 60 ms of CPU a second in place of 83. | Holds |

## The transport

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [tail-loss](tail-loss.md) | Parity beneath QUIC repairs lost packets. | A round at 1% loss takes 0.63 s in place of 2.59. | In part. See [long-packets](long-packets.md) |
| [long-packets](long-packets.md) | QUIC's packets are 16 KiB long, and are cut into frames. | A third less CPU on one machine. It hardly showed on 100. | Holds |
| [sending-order](sending-order.md) | Whole messages go to the nearest quorum first, from its far end. | A wide hop takes 310 to 360 ms in place of 460 to 510. | In part. See [link-caps](link-caps.md) |
| [congestion-control](congestion-control.md) | The node is paced as a whole, and each link has a cap. | A bulk round took 3.7 s, against 9.1 with BBR. | Replaced by [uplink](uplink.md) and [link-caps](link-caps.md) |
| [uplink](uplink.md) | A node starts fast, and learns its uplink from t+1 receivers' reports. | At 20 Mbit/s, 1% of packets are lost in place of 75%. | Holds |
| [link-caps](link-caps.md) | One spike of delay cuts no cap, and a cut cap rebounds. Each node starts its bulk at another peer. | The new order alone took a night from 40.7 s to 34.0. | Holds |
| [thin-uplinks](thin-uplinks.md) | A node sounds its uplink with padding, and tells a longer route from a queue. | A first night at 10 Mbit/s loses under 1% of its packets in place of 5 to 15%, if it begins after the sounding. | Holds |
| [one-port](one-port.md) | A call names its roster in its first connection id. | A change of roster needs no further port. | Holds |

## Liars and faults

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [pull-exchange](pull-exchange.md) | All bulk data is pulled, by tasks that compare the ledger with what they hold. | Recovery needs no code of its own. | In part. See [headers-and-dispersal](headers-and-dispersal.md) |
| [charging-peers](charging-peers.md) | Each peer has a share of the work that it can cause. | Floods of requests and votes slow a night, and freeze no node. | Holds |
| [memory-under-liars](memory-under-liars.md) | A link has one window, and approval asks for what t liars can fill. | A liar can queue 77 MiB in place of 137 (calculated). | Holds |
| [faulty-checks](faulty-checks.md) | A node complains only once its check has passed for t other dealers. | One faulty machine no longer opens every book. | In part |
| [liars](liars.md) | Forkers are ignored, and dealers wait less for parties that never ack. | 33 liars made a night 2.1 to 2.4 times as long, where they had made it 4.3 to 5.9. | Replaced by [dealt-masks](dealt-masks.md), [spoilt-lots](spoilt-lots.md) and [log-fates](log-fates.md) |

## Sessions, rosters and releases

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [stuck-sessions](stuck-sessions.md) | A night without books is parked, and a quorum can abandon a sealed one. | Holidays block no later night. | In part |
| [late-sessions](late-sessions.md) | A late session waits five minutes for the remaining books. A quorum can move a cut-off. | A feed that is late everywhere no longer shuts out t banks. | Holds |
| [forgotten-words](forgotten-words.md) | A restored node refuses to abandon. Cancelling and approving a roster can be taken back. | Restores no longer give one session two verdicts, but for one stated case. | In part |
| [roster-changes](roster-changes.md) | The next roster is founded while the old one serves. | A change needs only a quorum, and a member that was away follows by itself. | In part. See [identity-across-rosters](identity-across-rosters.md) |
| [identity-across-rosters](identity-across-rosters.md) | A book is known by its input's digest, and the next roster recalls the names of ended sessions. | Reports and receipts are right after a handover or a restore. | In part |
| [results-and-archive](results-and-archive.md) | The engine writes results straight into the archive, which outlives a roster. | A member that was away loses no result, and fetches up to 32 at a time. | In part. See [identity-across-rosters](identity-across-rosters.md) |
| [upgrade](upgrade.md) | An upgrade is a handover to the same cards. | No old vote is replayed. | In part. See [upgrade-path](upgrade-path.md) |
| [upgrade-path](upgrade-path.md) | Every release upgrades that way, on a copy of the archive. | A changed rule loses no night, and a lone bank can go back. | Holds |
| [daily-terms](daily-terms.md) | A follower takes only harmless changes on one member's word, and any other on t+1 members'. | The catalogue can change daily, and no one member can regroup cells. | Holds |
| [one-clock](one-clock.md) | The process has one clock, which doubts a jump. | A wrong clock erases no result, and approves no later night. | Holds |

## The node: threads, disk and memory

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [node-threads](node-threads.md) | The log and the engine each have a thread and a disk. The status is a copy. | The status takes 11 ms at the 99th percentile, where a query takes 202. | In part. See [disk-thread](disk-thread.md) |
| [disk-thread](disk-thread.md) | The engine's disk syncs on a thread of its own, and releases each turn afterwards. Writes go through the page cache. | 1.3 to 3.3 s of CPU leave the engine's thread. On fast disks a night is no shorter. | Holds |
| [store](store.md) | Keys lie in redb, and large or secret values in one pack for each commit. | 200 values of 100 kB take 18 ms in place of 90, and removed shares leave the file. | Holds |
| [tables](tables.md) | Each table has a type and a version, and golden files pin its layout. | A value that does not decode stops the node, where it was read as absent. | Holds |
| [engine-cpu](engine-cpu.md) | Turns skip decided lots, and dealings are checked in stripes. | A product costs the same at any volume. | In part. Its profiles are of the first release |
| [allocator](allocator.md) | mimalloc, at first with a long delay before it purged. | 15% less CPU in a night without stock, and nothing in one with it. | Replaced by [buffer-pool](buffer-pool.md) |
| [buffer-pool](buffer-pool.md) | Large blocks come from one pool, and small ones from the system's allocator. | 2.3 s less CPU a night. The pool saved no memory, but dropping mimalloc saved 57 MiB. | Holds |
| [wiping](wiping.md) | The allocator zeroes every block that is freed. | No figure stays in memory after a night, for 2% of its CPU. | Holds |
| [readers](readers.md) | A part of a result is rendered once, and its readers share it. | 64 readers take a node to about 2 GiB, where eight took it past 4. | Holds |

## Files, reports and approval

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [reading-files](reading-files.md) | The reader guesses only what can be read one way, and refuses the rest. | No misread in 189 variants of three files. 200,000 rows take 0.09 s. | In part. See [typed-cells](typed-cells.md) |
| [typed-cells](typed-cells.md) | A workbook's cells keep their types, and a column of sides is noticed. | Eleven kinds of file no longer give a wrong sum in silence. | Holds |
| [unusual-books](unusual-books.md) | A node refuses a book that is unlike its last counted one. | A slip of units no longer gives a book away. | Holds |
| [members-report](members-report.md) | The node keeps a copy of the book until the result comes, and then only the report's rows. | Each bank sees its own part in a breach. A summary takes 0.02 s in place of 1.3. | Holds |
| [approval-summary](approval-summary.md) | The summary tracks whether a program treats all banks alike. | It warns of a program that publishes one bank's input. | Holds |

## Testing

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [simulator](simulator.md) | The real log and engine run in virtual time, under seeded faults. | It found a stranded lot and three causes of slow nights. Its seeds caught 18 of 20 planted faults. | Holds |
| [fault-checks](fault-checks.md) | A checker judges only what clients saw, with its own arithmetic. | It found two faults in the handover that lost results or receipts. Its last run on 17 machines was clean. | Holds |
| [differential-test](differential-test.md) | Random programs are compared with an evaluator that follows the manual. | It found a flaw in a proof that other tests had missed. | Holds |
| [secret-seeds](secret-seeds.md) | A secret seed is a type that only entropy can make. | All 23 planted faults are caught, where 15 were. | Holds |
| [lab-fault-timing](lab-fault-timing.md) | A wrapper round the engine strikes each fault at its moment. | Faults fire however short the night is. | Holds |
| [lab-hosts](lab-hosts.md) | Every host runs the same command, and they share only facts. | One driver serves one machine and a hundred. | In part. See [one-driver](one-driver.md) |
| [one-driver](one-driver.md) | The lab and the history recorder share their faults, client and filing, and differ in when each step is due. | The lab sees a node that forgets. It is no less code. The lab's check of 2,000 filers takes 7 s in place of 70. | Holds |
| [tests-under-load](tests-under-load.md) | Tests that failed once were run in loops on few cores, with their output kept. | It found three faults of the product, and three ways in which tests disturbed each other. | Holds |

## Reviews by models

A model made each of these by reading code that it had not written. None is an audit or a proof.

| Entry | Subject | Found | Today |
| --- | --- | --- | --- |
| [crypto-review](crypto-review.md) | The first release's cryptography | One liar could split the log, a sum could wrap, and another release could use stock twice. | Those are fixed, and so are most of the findings that it left |
| [ring-review](ring-review.md) | The protocol over the ring | A member that did no work for a session still answered with old shares. | Fixed |
| [liveness-review](liveness-review.md) | Caps, queues and waits | Fifteen faults, mostly waits that an answer renews. | Fixed, and so is part of what it left |
| [review-of-patient-liars](review-of-patient-liars.md) | The new commit rule, rations and burnt lots | Three ways for liars to cost time. | Fixed. Piles of forks are now [bounded](trips-in-a-flood.md#piles-of-forks), and the rest that it left is open |
| [review-of-filers](review-of-filers.md) | Filers, their listener and their commands | A wiped member upgraded past their receipts, and a lying carrier could hold an upload for 22 minutes. | Fixed, and what it left in [filers-held-up](filers-held-up.md) |
| [review-of-changed-tests](review-of-changed-tests.md) | Tests that were changed after they failed, or with a fix | One check had been loosened to hide a bug, and is strict again. | Three could be stricter |
| [second-review-of-changed-tests](second-review-of-changed-tests.md) | Tests that were changed with later fixes | A larger estimate of disk had taken the pressure off seven tests, and the history check excused too much. | Strict again, but for the costs of two fixes |
| [planted-leaks](planted-leaks.md) | The whole protocol again, and its privacy tests | No flaw for t parties. Half of 32 planted leaks passed the privacy tests, and a backup could pass for a restart. | Fixed |

## Measurements

| Entry | Subject | Today |
| --- | --- | --- |
| [night](night.md) | The default night on 100 machines, change by change, beside its floors | [Performance](../docs/performance.md) has the current figures |
| [first-release](first-release.md) | The first release's figures | A record |
| [peers](peers.md) | Side by side with Velox and MP-SPDZ: 2.8 to 5.5 times their rate of multiplication | Measured with the first release only |

## Bugs

Models that wrote none of the code tested version 0.2.0, and then the fixes, on real processes. Each entry says how one bug showed, its cause, the fix and its cost, or that it is still open.

| Entry | What went wrong |
| --- | --- |
| [absent-follower-lets-one-member-undo](bugs/absent-follower-lets-one-member-undo.md) | A follower that missed a cancelled night let one member undo its regrouping |
| [access-unreadable-token-was-called-wrong](bugs/access-unreadable-token-was-called-wrong.md) | A failed read of the token file was answered as a wrong token |
| [api-z2-6-json-book-ignored-decimal](bugs/api-z2-6-json-book-ignored-decimal.md) | `?decimal=comma` was ignored beside a JSON book |
| [audit-readers-take-any-memory](bugs/audit-readers-take-any-memory.md) | Readers of the audit log took any amount of memory |
| [books-answers-disagreed-with-the-counted-input](bugs/books-answers-disagreed-with-the-counted-input.md) | A node vouched for a draft that did not count, or called the counted book late |
| [books-answers-of-two-moments](bugs/books-answers-of-two-moments.md) | `submit --no-wait` made up its state, and `receipt` could save two versions' files |
| [books-bare-figures-retried-in-another-order](bugs/books-bare-figures-retried-in-another-order.md) | A keyed retry filed bare figures under other members, or other terms |
| [books-broken-off-draft-outlives-a-restore](bugs/books-broken-off-draft-outlives-a-restore.md) | The retry of a draft that broke off replaced its correction, after a restore or a restart |
| [books-caught-up-before-the-versions](bugs/books-caught-up-before-the-versions.md) | A node said `caught-up` before it had the receipts' versions back, so disks lost in turn still lost receipts |
| [books-failed-look-taken-for-absence](bugs/books-failed-look-taken-for-absence.md) | Four commands took a failed look at a file for its absence |
| [books-interrupted-night-resumes-wrongly](bugs/books-interrupted-night-resumes-wrongly.md) | A node took up an interrupted night that its bank had cancelled, corrected or already run |
| [books-keyed-repeat-fails-after-a-change](bugs/books-keyed-repeat-fails-after-a-change.md) | The keyed repeat of a corrected draft failed once the roster had changed |
| [books-keyless-book-told-to-drop-its-key](bugs/books-keyless-book-told-to-drop-its-key.md) | `submit` without a key was refused with "submit it without a key" |
| [books-keys-lost-with-disk-and-roster](bugs/books-keys-lost-with-disk-and-roster.md) | A lost disk and a change of roster let a draft's retry undo its correction |
| [books-refused-draft-undid-correction](bugs/books-refused-draft-undid-correction.md) | The keyed retry of a refused draft replaced its correction |
| [books-repeat-refused-as-unlike](bugs/books-repeat-refused-as-unlike.md) | The repeat of an accepted book was refused as unlike the last |
| [books-repeat-undone-after-a-restart-and-restore](bugs/books-repeat-undone-after-a-restart-and-restore.md) | An older draft undid a repeated last word, if the backup was followed by a restart |
| [books-result-out-races-the-result](bugs/books-result-out-races-the-result.md) | `result --out` without `--wait` could save a good night with no tables |
| [books-saved-figures-outdated-wrongly](bugs/books-saved-figures-outdated-wrongly.md) | A refused book erased an interrupted night's figures, and a restored node filed them over a later book |
| [books-third-lost-disk-loses-receipts](bugs/books-third-lost-disk-loses-receipts.md) | Of three disks lost in turn, the third lost its receipts for good |
| [books-w2-8-restored-node-answered-from-its-backup](bugs/books-w2-8-restored-node-answered-from-its-backup.md) | A restored node called a corrected draft accepted, and said that it had no results |
| [change-under-constant-restarts](bugs/change-under-constant-restarts.md) | A change of roster under constant restarts took ten times as long as in 0.2.0 |
| [clear-is-never-logged](bugs/clear-is-never-logged.md) | A `schedule clear` was forgotten before the log had it |
| [clients-1-book-filed-under-other-catalogue](bugs/clients-1-book-filed-under-other-catalogue.md) | A book was filed under another catalogue than it was read with |
| [clients-10-waiting-submit-gets-other-receipt](bugs/clients-10-waiting-submit-gets-other-receipt.md) | A waiting `submit` exited 0 with another book's receipt |
| [clients-12-abandoned-night-looks-done](bugs/clients-12-abandoned-night-looks-done.md) | An abandoned night looked done |
| [clients-13-report-compares-other-series](bugs/clients-13-report-compares-other-series.md) | The report compared two different series |
| [clients-14-correction-missing-from-audit](bugs/clients-14-correction-missing-from-audit.md) | A book that was submitted during a stop counted, and was not audited |
| [clients-15-python-sends-plain-http-off-host](bugs/clients-15-python-sends-plain-http-off-host.md) | The Python client sent the token and the book in clear to another host |
| [clients-16-clean-restart-refuses-waiters](bugs/clients-16-clean-restart-refuses-waiters.md) | A clean restart or a change of roster ended waiting clients with "approve it first" |
| [clients-17-file-token-gets-proof](bugs/clients-17-file-token-gets-proof.md) | A token that may only file could fetch the book's proof |
| [clients-18-large-result-cannot-be-verified](bugs/clients-18-large-result-cannot-be-verified.md) | `verify` refused a genuine result of half the allowed size |
| [clients-2-stopped-draft-overtakes-correction](bugs/clients-2-stopped-draft-overtakes-correction.md) | A draft that was stopped with Ctrl-C overtook its correction |
| [clients-20-line-break-in-label-escapes-guard](bugs/clients-20-line-break-in-label-escapes-guard.md) | A line break in a label got a formula past the guard in CSV |
| [clients-21-bad-tls-key-not-reported](bugs/clients-21-bad-tls-key-not-reported.md) | A TLS key that no longer fitted was not reported, and the next start failed |
| [clients-22-result-wait-gives-up-midway](bugs/clients-22-result-wait-gives-up-midway.md) | `result --wait --out` gave up at a restart, and left two nights' files |
| [clients-23-packed-files-exhaust-memory](bugs/clients-23-packed-files-exhaust-memory.md) | One preview of 8 MB made the node abort |
| [clients-3-old-key-confirms-unfiled-book](bugs/clients-3-old-key-confirms-unfiled-book.md) | A new book under an old key was reported accepted, and never filed |
| [clients-4-own-retry-undoes-correction](bugs/clients-4-own-retry-undoes-correction.md) | The clients' own retry undid a correction |
| [clients-5-keyed-job-cannot-refile](bugs/clients-5-keyed-job-cannot-refile.md) | After a fallback a job with a key could never file |
| [clients-6-rightless-token-blocks-books](bugs/clients-6-rightless-token-blocks-books.md) | One request by a token without rights blocked every large book |
| [clients-7-revoked-token-files-book](bugs/clients-7-revoked-token-files-book.md) | A revoked token still replaced the bank's book |
| [clients-8-metrics-show-private-output](bugs/clients-8-metrics-show-private-output.md) | The metrics gave a private output to a token without rights |
| [clients-9-roster-change-forgets-keys](bugs/clients-9-roster-change-forgets-keys.md) | A change of roster forgot the keys, so a retry undid a correction |
| [clients-K18-port-taken-while-down](bugs/clients-K18-port-taken-while-down.md) | Another local user took a stopped node's port, and got the token and a book |
| [clients-deferred-accept-hangs](bugs/clients-deferred-accept-hangs.md) | Behind a loopback proxy that defers accepting, each request waited 30 s |
| [clients-do-not-outlast-a-pause](bugs/clients-do-not-outlast-a-pause.md) | Clients gave up on a node that had been paused |
| [clients-timeout-is-not-kept](bugs/clients-timeout-is-not-kept.md) | A timeout of seconds took minutes when the node hung |
| [clients-z2-8-timeout-and-a-full-backlog](bugs/clients-z2-8-timeout-and-a-full-backlog.md) | A timeout did not fire once a hung node's backlog was full |
| [core-1-wiped-dealer-never-catches-up](bugs/core-1-wiped-dealer-never-catches-up.md) | A node that lost its disk in mid-dealing never caught up |
| [core-2-wait-grows-with-the-outage](bugs/core-2-wait-grows-with-the-outage.md) | After an outage, a night waited for a dead bank for an eighth of the outage's length |
| [core-3-more-than-eight-sessions-with-stock](bugs/core-3-more-than-eight-sessions-with-stock.md) | Any number of sessions could have stock at once |
| [core-4-jitter-sinks-the-budget](bugs/core-4-jitter-sinks-the-budget.md) | Jitter drove every node's budget to 256 kbit/s |
| [core-5-last-book-is-not-dealt-again](bugs/core-5-last-book-is-not-dealt-again.md) | A bank's 64th book was not dealt again after a restart |
| [core-6-reordered-copies-count-as-loss](bugs/core-6-reordered-copies-count-as-loss.md) | A millisecond of reordering counted as heavy loss |
| [core-K15-gross-of-a-long-input](bugs/core-K15-gross-of-a-long-input.md) | The gross of a long input among many banks was only partly proven |
| [core-K15-gross-was-partly-proven](bugs/core-K15-gross-was-partly-proven.md) | A liar could file a book whose gross was above the bound |
| [core-K22-faulty-processor-convicts-its-bank](bugs/core-K22-faulty-processor-convicts-its-bank.md) | A faulty processor could have its own bank convicted |
| [core-K28-fifth-lost-disk](bugs/core-K28-fifth-lost-disk.md) | A node that lost its disk a fifth time in one night did not catch up in it |
| [core-K38-absent-dealer-stays-a-debtor](bugs/core-K38-absent-dealer-stays-a-debtor.md) | An honest bank that was down during an audit stayed a debtor until the roster changed |
| [core-books-of-waiting-nights-fill-the-disk](bugs/core-books-of-waiting-nights-fill-the-disk.md) | The books of waiting nights could fill a node's disk |
| [core-books-take-the-last-byte](bugs/core-books-take-the-last-byte.md) | A node took books up to its disk's last byte, and stopped |
| [core-books-took-the-reserve](bugs/core-books-took-the-reserve.md) | The books of waiting nights took the disk that the next night needed |
| [core-cheats-victim-stalled-after-lost-disks](bugs/core-cheats-victim-stalled-after-lost-disks.md) | A cheat's victim could stall if the other holders had been repaired |
| [core-contradicting-certificate-was-ignored](bugs/core-contradicting-certificate-was-ignored.md) | A node ignored a certificate that contradicted its own results |
| [core-lost-disks-use-up-repairs](bugs/core-lost-disks-use-up-repairs.md) | Disks lost in turn used up the ration of repairs |
| [core-more-than-t-lost-disks-stall-a-night](bugs/core-more-than-t-lost-disks-stall-a-night.md) | After more than t lost disks a night stood still, and the status gave the wrong reason |
| [core-no-room-for-the-first-sealed-night](bugs/core-no-room-for-the-first-sealed-night.md) | A node with room for one night never worked for a sealed night that its bank had not approved |
| [core-one-lost-disk-remakes-the-stock](bugs/core-one-lost-disk-remakes-the-stock.md) | One lost disk on narrow links had the finished stock thrown away, up to four times |
| [core-open-nights-slow-every-later-one](bugs/core-open-nights-slow-every-later-one.md) | Nights that one bank kept open slowed every later night |
| [core-own-figures-were-not-counted](bugs/core-own-figures-were-not-counted.md) | A bank's own figures for waiting nights could fill its disk |
| [core-repaired-shares-were-acked](bugs/core-repaired-shares-were-acked.md) | A cheat's victim acked its repaired shares, so the cheat went free, and the victim later halted |
| [core-second-night-fills-the-disk](bugs/core-second-night-fills-the-disk.md) | A second night filled a disk that had room for one |
| [core-slow-repair-remade-the-stock](bugs/core-slow-repair-remade-the-stock.md) | A restore on a narrow link could have the stock made several times |
| [core-terms-are-never-fetched-again](bugs/core-terms-are-never-fetched-again.md) | A node that once asked in vain for a member's terms never got them |
| [core-waiting-books-stall-another-night](bugs/core-waiting-books-stall-another-night.md) | The books of a waiting night stalled another that every bank had approved |
| [core-whole-gross-refused-large-bounds](bugs/core-whole-gross-refused-large-bounds.md) | Programs with a very large gross no longer compiled |
| [core-x2-4-filers-missed-the-cap-on-whole-proofs](bugs/core-x2-4-filers-missed-the-cap-on-whole-proofs.md) | A night with many filers among few banks needed three times the disk |
| [core-x2-5-whole-gross-refused-programs](bugs/core-x2-5-whole-gross-refused-programs.md) | The whole proof of a gross took some programs past the compiler's limits |
| [core-x7-4-admitted-plan-was-not-the-one-that-ran](bugs/core-x7-4-admitted-plan-was-not-the-one-that-ran.md) | Near the limit on positions, approval and the run compiled different plans |
| [disks-1-fold-or-repair-waited-for-a-node-that-stood-aside](bugs/disks-1-fold-or-repair-waited-for-a-node-that-stood-aside.md) | A fold or a repair waited for a node that stood aside |
| [disks-3-corrections-together-got-no-receipts](bugs/disks-3-corrections-together-got-no-receipts.md) | Corrections that came together got no receipts on small disks |
| [disks-correction-beside-a-dead-member](bugs/disks-correction-beside-a-dead-member.md) | With a member down, a correction found no room on a disk of just the estimate |
| [disks-correction-that-broke-off-took-the-room](bugs/disks-correction-that-broke-off-took-the-room.md) | A correction that broke off took a small disk's room for the others |
| [disks-memory-of-long-books-beside-filers](bugs/disks-memory-of-long-books-beside-filers.md) | The estimate of memory was too low for long books beside filers |
| [dots-pass-the-limit-on-work](bugs/dots-pass-the-limit-on-work.md) | A loop of products of matrices passed the limit on work |
| [doubt-outlasts-a-wrong-clock](bugs/doubt-outlasts-a-wrong-clock.md) | A node that was restored with its clock a month ahead refused keyed corrections for a month |
| [early-key-cannot-repeat](bugs/early-key-cannot-repeat.md) | A job that once ran too early could not repeat the book that counted |
| [extension-seals-a-late-night](bugs/extension-seals-a-late-night.md) | A vote to extend a late night sealed it at once, and shut the voter out |
| [figures-in-columns-that-are-not-read](bugs/figures-in-columns-that-are-not-read.md) | A misnamed input, and a second table beside the first, were left out in silence |
| [file-token-tests-guesses](bugs/file-token-tests-guesses.md) | A token that may only `file` could find a sealed bid |
| [filers-1-repeat-files-next-night](bugs/filers-1-repeat-files-next-night.md) | A repeated `filer submit` filed its book in the next night |
| [filers-10-stuck-filers-hold-up-new-night](bugs/filers-10-stuck-filers-hold-up-new-night.md) | Filers that asked about a finished night held up the next night's receipts |
| [filers-11-never-files-again](bugs/filers-11-never-files-again.md) | On a thin link, or with a rotten packet, `filer submit` failed however often it was run |
| [filers-2-refusal-never-ends](bugs/filers-2-refusal-never-ends.md) | With one listener down, `filer submit` never learnt that its night was over |
| [filers-3-report-says-cured](bugs/filers-3-report-says-cured.md) | The report called a breach cured when the filer that held it had only missed the night |
| [filers-4-counted-book-refused](bugs/filers-4-counted-book-refused.md) | After a late correction, `filer submit` refused the book that counted |
| [filers-5-member-hides-late-night](bugs/filers-5-member-hides-late-night.md) | An honest member hid a late night, so the book counted in the next one |
| [filers-6-no-receipt-later](bugs/filers-6-no-receipt-later.md) | A filer whose book counted could not get its receipt later |
| [filers-7-cancelled-night-confirmed](bugs/filers-7-cancelled-night-confirmed.md) | `filer submit` said that a book counted after its night was cancelled |
| [filers-8-verify-ignores-pinned-roster](bugs/filers-8-verify-ignores-pinned-roster.md) | `filer verify` passed a receipt that the pinned roster never signed |
| [filers-9-waiting-roster-shuts-filers-out](bugs/filers-9-waiting-roster-shuts-filers-out.md) | While a change of roster waited for one night, another ran without its filers |
| [filers-failed-read-taken-for-absence](bugs/filers-failed-read-taken-for-absence.md) | A filer took a file that it could not read for one that was not there |
| [filers-held-night-blocks-agendas](bugs/filers-held-night-blocks-agendas.md) | A member that held another night signed no agenda |
| [filers-late-night-needs-its-name](bugs/filers-late-night-needs-its-name.md) | A filer must name a late night if another could be meant |
| [filers-missed-night-is-not-seen](bugs/filers-missed-night-is-not-seen.md) | A retry without a name filed a missed night's book in the next, if nights closed out of order or lapsed |
| [filers-missing-register-counts-as-read](bugs/filers-missing-register-counts-as-read.md) | A listener took an old result's register for read although its proposal was missing |
| [filers-no-agenda-leaves-no-trace](bugs/filers-no-agenda-leaves-no-trace.md) | A run that reached no quorum left no trace, and its retry filed in the next night |
| [filers-one-cancel-vote-hides-a-receipt](bugs/filers-one-cancel-vote-hides-a-receipt.md) | With one vote to cancel and one member down, a filer was told that it had no receipt yet |
| [filers-repeat-after-a-long-extension](bugs/filers-repeat-after-a-long-extension.md) | A book without a name went to the next night after a long extension, or after a run that left no trace |
| [filers-spool-fills-the-disk](bugs/filers-spool-fills-the-disk.md) | Honest filers' packets filled a member's disk, and stopped its node |
| [filers-spool-too-small-beside-open-nights](bugs/filers-spool-too-small-beside-open-nights.md) | With several nights open on a small disk, filers waited |
| [filers-timeout-not-kept-without-a-name](bugs/filers-timeout-not-kept-without-a-name.md) | `filer submit --timeout` was not kept without `--session` |
| [filers-upgrade-voids-old-receipts](bugs/filers-upgrade-voids-old-receipts.md) | After the upgrade no filer could verify a receipt of the third release, or repeat its book |
| [files-1-first-row-thousands](bugs/files-1-first-row-thousands.md) | An unquoted 1,234.50 in the first row was read as 1 |
| [files-10-sheets-exhaust-memory](bugs/files-10-sheets-exhaust-memory.md) | A workbook of 826 kB killed the node |
| [files-11-formula-zeros-count](bugs/files-11-formula-zeros-count.md) | Formulas that were never calculated counted as zeros |
| [files-12-rows-dropped-as-notices](bugs/files-12-rows-dropped-as-notices.md) | Rows with another separator were dropped as notices |
| [files-13-catalogue-loses-cells](bugs/files-13-catalogue-loses-cells.md) | A catalogue or register lost rows in silence |
| [files-14-open-quote-at-the-end](bugs/files-14-open-quote-at-the-end.md) | A quote that was not closed was taken at the end of a file |
| [files-15-where-hides-second-header](bugs/files-15-where-hides-second-header.md) | With `--where` a second header was skipped, and the rows below were misread |
| [files-16-dust-tips-rounding](bugs/files-16-dust-tips-rounding.md) | With `--round` a workbook's dust moved an amount by a cent |
| [files-17-ordinary-files-refused](bugs/files-17-ordinary-files-refused.md) | Eight ordinary files were refused |
| [files-18-grouped-workbook-quadratic](bugs/files-18-grouped-workbook-quadratic.md) | A grouped workbook took quadratic time |
| [files-19-name-value-row-is-zero](bugs/files-19-name-value-row-is-zero.md) | A single figure saved as `name,value` counted as zero |
| [files-2-lost-line-ends-nil-return](bugs/files-2-lost-line-ends-nil-return.md) | A book without line ends counted as a nil return |
| [files-20-refusal-quotes-amounts](bugs/files-20-refusal-quotes-amounts.md) | A refusal quoted amounts |
| [files-3-where-drops-same-day](bugs/files-3-where-drops-same-day.md) | `--where` dropped rows of the wanted day |
| [files-4-negate-flips-signed-shorts](bugs/files-4-negate-flips-signed-shorts.md) | `--negate` turned signed shorts into longs |
| [files-5-one-word-turns-off-sides](bugs/files-5-one-word-turns-off-sides.md) | One other word turned the check for sides off |
| [files-6-reversals-and-unknown-dates](bugs/files-6-reversals-and-unknown-dates.md) | One reversal in ten rows made shorts count as longs, and two dates were added up |
| [files-7-merged-amount-counts-twice](bugs/files-7-merged-amount-counts-twice.md) | A merged amount counted once for each row |
| [files-8-second-date-or-currency-column](bugs/files-8-second-date-or-currency-column.md) | A second column of dates or currencies defeated the comparisons |
| [files-9-copy-counts-twice](bugs/files-9-copy-counts-twice.md) | A copy of a file counted twice unless its bytes were the same |
| [files-adjoining-tables-left-out](bugs/files-adjoining-tables-left-out.md) | An adjoining table, a second table beside a catalogue and a misnamed input were left out |
| [files-blank-beside-longs](bugs/files-blank-beside-longs.md) | A ledger that marks only its longs was added up as all long |
| [files-catalogue-with-a-log-was-refused](bugs/files-catalogue-with-a-log-was-refused.md) | `check` refused a catalogue with a log of changes, and its advice did not work |
| [files-class-turned-off-sides](bugs/files-class-turned-off-sides.md) | A name with `class` and one third value turned off the check for sides |
| [files-dated-sheet-taken-for-a-log](bugs/files-dated-sheet-taken-for-a-log.md) | A catalogue's further sheet was left out if its labels were dates |
| [files-false-flag-counts-as-long](bugs/files-false-flag-counts-as-long.md) | A book with `is_long` false in every row was added up as long |
| [files-further-sheets-still-dropped](bugs/files-further-sheets-still-dropped.md) | A second sheet was left out if its cells were numbers or joined, or its amounts were formulas |
| [files-grouped-number-set-aside](bugs/files-grouped-number-set-aside.md) | `--unknown set-aside` took `1,001` and `+1001` for new cells |
| [files-id-hid-dates](bugs/files-id-hid-dates.md) | `id` in a date's name turned off the check for dates |
| [files-lakhs-zeros-and-long-ids](bugs/files-lakhs-zeros-and-long-ids.md) | A number in lakhs, a subtotal after a zero and a long id slipped past the new checks |
| [files-merged-group-limit-lost](bugs/files-merged-group-limit-lost.md) | A group's limit was lost with a row that was left out, and a breach certified as none |
| [files-more-flags-and-double-negation](bugs/files-more-flags-and-double-negation.md) | Shorts counted as longs under more names, and `--negate` could make both sides negative |
| [files-narrowed-rules-let-wrong-sums-in](bugs/files-narrowed-rules-let-wrong-sums-in.md) | Rules that were narrowed to refuse less let shorts, two days and two currencies in again |
| [files-nil-return-with-a-numbered-name](bugs/files-nil-return-with-a-numbered-name.md) | A nil return was refused for a column named `dv01_usd` |
| [files-page-missed-a-cancelled-night](bugs/files-page-missed-a-cancelled-night.md) | The page stayed green where the bank had voted to cancel, and judged the last night by its prefix |
| [files-pence-were-added-to-pounds](bugs/files-pence-were-added-to-pounds.md) | `GBp` was added to `GBP` |
| [files-plain-books-were-refused](bugs/files-plain-books-were-refused.md) | The new checks refused plain books |
| [files-python-changed-exact-values](bugs/files-python-changed-exact-values.md) | Python changed an exact float32, and a moment in another zone picked the wrong day |
| [files-respelled-number-set-aside](bugs/files-respelled-number-set-aside.md) | `--unknown set-aside` left out the known cell 1001 as `1001.0` |
| [files-round-hid-subtotals](bugs/files-round-hid-subtotals.md) | With `--round`, a subtotal was added to its rows |
| [files-sheet-with-a-group-column-was-dropped](bugs/files-sheet-with-a-group-column-was-dropped.md) | A further sheet was dropped if it had a column `group`, or began in column B |
| [files-spacers-indexes-and-flags-refused](bugs/files-spacers-indexes-and-flags-refused.md) | A spacer column, an index of two columns and a sound flag were refused |
| [files-split-check-refused-sound-books](bugs/files-split-check-refused-sound-books.md) | The check for split numbers refused sound books on some nights |
| [files-split-number-fills-an-omitted-column](bugs/files-split-number-fills-an-omitted-column.md) | An unquoted 1,234.50 was read as 1 if its row left out a last column |
| [files-tables-total-became-a-label](bugs/files-tables-total-became-a-label.md) | A public table's row of totals became one more label |
| [files-third-pass-of-sides-and-subtotals](bugs/files-third-pass-of-sides-and-subtotals.md) | More shorts counted as longs, and the last fixes misread or refused some files |
| [files-tied-subtotal-in-remarks](bugs/files-tied-subtotal-in-remarks.md) | A subtotal with a blank remark was added if one trade had a blank remark too |
| [files-two-reporting-currencies](bugs/files-two-reporting-currencies.md) | Amounts in two reporting currencies were added |
| [files-unmarked-subtotal-added](bugs/files-unmarked-subtotal-added.md) | A subtotal without any mark was added |
| [files-usual-subtotals-were-added](bugs/files-usual-subtotals-were-added.md) | The usual layouts of subtotals were still added |
| [files-w3-8-saving-again-spoiled-a-folder](bugs/files-w3-8-saving-again-spoiled-a-folder.md) | Saving a discarded result again made its saved folder fail `verify` |
| [files-where-drops-named-zones](bugs/files-where-drops-named-zones.md) | `--where` dropped the wanted moment if one zone was spelled `UTC` |
| [files-where-drops-other-zones](bugs/files-where-drops-other-zones.md) | `--where` dropped rows of the wanted moment in another zone, or of a day that it could not read |
| [files-where-midnight-kept-every-snapshot](bugs/files-where-midnight-kept-every-snapshot.md) | `--where` with a time of midnight kept every snapshot of the day |
| [files-where-took-codes-for-dates](bugs/files-where-took-codes-for-dates.md) | `--where` took codes for dates, and `2.0` for `2` |
| [files-x6-3-odd-id-vouched-for-a-split-amount](bugs/files-x6-3-odd-id-vouched-for-a-split-amount.md) | An unquoted 1,900.50 was read as 1 again, if its row's id was a word or blank |
| [files-x6-4-dates-passed-for-zones](bugs/files-x6-4-dates-passed-for-zones.md) | A date after the clock passed for a zone, and a hedge's cell for a second table |
| [files-x8-ids-comments-and-offsets](bugs/files-x8-ids-comments-and-offsets.md) | A piece of an amount passed for an id, a comment refused its row, and `GMT-8` gave the year |
| [files-zone-was-its-first-word](bugs/files-zone-was-its-first-word.md) | `--where` still dropped the wanted moment if two zones began alike |
| [fine-bins-get-no-warning](bugs/fine-bins-get-no-warning.md) | Approval gave no warning for fine bins, or a `when` with one holder |
| [first-try-without-a-sound-note](bugs/first-try-without-a-sound-note.md) | Without a writable home, or after the clock went back, a draft's retry undid its correction |
| [follower-takes-a-side-runs-job](bugs/follower-takes-a-side-runs-job.md) | A new follower took a side run's program |
| [full-session-gives-unlimited-guesses](bugs/full-session-gives-unlimited-guesses.md) | A session with 64 submissions gave a `file` token unlimited guesses at the book |
| [held-session-hides-lost-shares](bugs/held-session-hides-lost-shares.md) | A wiped node that held a session said that it had caught up |
| [holiday-put-back-is-lost](bugs/holiday-put-back-is-lost.md) | A holiday that was put back in an outage was lost |
| [holidays-at-once-are-said-to-fail](bugs/holidays-at-once-are-said-to-fail.md) | Of changes of holidays at once, all but the last were said to have failed |
| [holidays-at-once](bugs/holidays-at-once.md) | Of two changes of holidays at once, one was lost |
| [holidays-refused-after-the-followed-member-left](bugs/holidays-refused-after-the-followed-member-left.md) | An order's holidays could not be changed once the followed member had left |
| [holidays-z2-5-cr-line-ends](bugs/holidays-z2-5-cr-line-ends.md) | A file of holidays with CR line ends kept only its first date |
| [interrupted-night-lets-one-member-undo](bugs/interrupted-night-lets-one-member-undo.md) | After an upgrade in mid-night, one member took the followers back to an older grouping |
| [keyed-submit-needs-proc](bugs/keyed-submit-needs-proc.md) | A keyed `submit` failed where `/proc/uptime` could not be read |
| [keyless-correction-refused-after-a-restore](bugs/keyless-correction-refused-after-a-restore.md) | After a restore, a draft that had waited shut out its correction, though neither had a key |
| [keys-read-only-keys-stop-the-node](bugs/keys-read-only-keys-stop-the-node.md) | With a read-only `keys/`, a rotation ended the node at every start |
| [keys-renamed-key-is-never-erased](bugs/keys-renamed-key-is-never-erased.md) | A retired key was never erased if its file had another name |
| [keys-retired-key-serves-again](bugs/keys-retired-key-serves-again.md) | With `key_command`, `rotate-key` put a retired key back into service |
| [keys-store-outage-ends-the-node](bugs/keys-store-outage-ends-the-node.md) | An outage of the secret store ended a running node that held the key it needed |
| [lab-founding-taken-for-a-stall](bugs/lab-founding-taken-for-a-stall.md) | The lab took a slow founding for a stall |
| [leavers-cancelled-name-forgotten](bugs/leavers-cancelled-name-forgotten.md) | A night that was cancelled under 0.1.0 could run after the upgrade |
| [leavers-damage-never-mended](bugs/leavers-damage-never-mended.md) | A bank that had left never fetched a damaged result again |
| [leavers-damage-went-unsaid](bugs/leavers-damage-went-unsaid.md) | A damaged report, damaged results and unreadable tokens went unsaid |
| [leavers-no-receipt-back](bugs/leavers-no-receipt-back.md) | A bank that had left got no receipt back after a lost disk |
| [leavers-upgrade-never-ended](bugs/leavers-upgrade-never-ended.md) | A removed bank that had missed two rosters kept its book and its shares after an upgrade |
| [liars-1-filers-starved-by-stock](bugs/liars-1-filers-starved-by-stock.md) | After a large stock no filer got a receipt, and its book was left out |
| [net-K39-narrow-uplink-overshot](bugs/net-K39-narrow-uplink-overshot.md) | A narrow uplink's budget sometimes stayed too high, or leapt far past it |
| [net-K42-thin-night-lost-a-fifth](bugs/net-K42-thin-night-lost-a-fifth.md) | A night on 10 Mbit/s uplinks lost 22% of its packets |
| [net-loose-frame-voids-a-transfer](bugs/net-loose-frame-voids-a-transfer.md) | One lost probe could make a whole urgent message be sent again |
| [net-twins-that-take-turns-are-not-told](bugs/net-twins-that-take-turns-are-not-told.md) | Two nodes with one key took a quiet link in turn, and neither was told |
| [new-command-beside-an-old-node](bugs/new-command-beside-an-old-node.md) | Beside an older node, `status` said "missing field needs_key" |
| [old-backup-overwrites-the-roster](bugs/old-backup-overwrites-the-roster.md) | An old backup overwrote the folder's roster, and the node never caught up |
| [old-backup-resumes-a-withdrawn-night](bugs/old-backup-resumes-a-withdrawn-night.md) | A backup of the old release, restored after the upgrade, took part in a night that the bank had cancelled |
| [old-report-keeps-a-wrong-cure](bugs/old-report-keeps-a-wrong-cure.md) | A report of 0.2.0 still called another series' breach cured |
| [one-cut-off-a-day-goes-back-a-catalogue](bugs/one-cut-off-a-day-goes-back-a-catalogue.md) | When several cut-offs a day became one, the morning was last night |
| [open-K16-lost-disk-loses-receipts](bugs/open-K16-lost-disk-loses-receipts.md) | A lost disk lost the bank's receipts, the proofs of its books and its positions in past reports |
| [open-absent-node-lengthens-a-held-night](bugs/open-absent-node-lengthens-a-held-night.md) | A node that is down when a held night opens takes its downtime for time that the night was held |
| [open-change-drops-very-many-nights](bugs/open-change-drops-very-many-nights.md) | A change of roster that dropped over 32 nights lost the oldest approvals and votes |
| [open-change-waits-for-an-absent-member](bugs/open-change-waits-for-an-absent-member.md) | A change of roster can need an absent member, although n−t have approved it |
| [open-clients-K21-file-token-finds-gross](bugs/open-clients-K21-file-token-finds-gross.md) | A token that may only `file` finds the size of last night's gross |
| [open-fifth-loss-of-stock](bugs/open-fifth-loss-of-stock.md) | A fifth loss of stock or of filers' data in one night is not made good |
| [open-file-token-cannot-repeat-its-book](bugs/open-file-token-cannot-repeat-its-book.md) | A `file` token's repeat of the book that counted was refused |
| [open-filers-6-too-few-members-remain](bugs/open-filers-6-too-few-members-remain.md) | A filer gets no receipt from a member that has joined since, or once at most t of its night's members remain |
| [open-filers-K36-cheats-delay-filers](bugs/open-filers-K36-cheats-delay-filers.md) | Registered filers that cheat together delay an honest one at a listener |
| [open-files-that-look-sound](bugs/open-files-that-look-sound.md) | Some faulty files are the same as sound ones |
| [open-founding-needs-a-timely-network](bugs/open-founding-needs-a-timely-network.md) | A network that works against a founding can hold it up |
| [open-job-that-met-no-node](bugs/open-job-that-met-no-node.md) | A keyed job that met a stopped node undid a correction when it ran again |
| [open-keys-that-leave-no-trace](bugs/open-keys-that-leave-no-trace.md) | A draft's retry replaced its correction if a lost disk left no trace of its key |
| [open-last-holder-holds-results-back](bugs/open-last-holder-holds-results-back.md) | A bank gets no newer result while the only holder of an older one is down |
| [open-late-nights-put-a-change-off](bugs/open-late-nights-put-a-change-off.md) | Nights that each lack their books until the next one's cut-off put a change of roster off |
| [open-liars-lower-a-budget](bugs/open-liars-lower-a-budget.md) | Open: t liars beside one narrow peer can lower an honest node's uplink budget |
| [open-liars-slow-a-night](bugs/open-liars-slow-a-night.md) | Liars can slow a night |
| [open-night-beside-acked-books](bugs/open-night-beside-acked-books.md) | A night can wait behind one whose receipts needed a small disk |
| [open-nights-with-few-books-pile-up](bugs/open-nights-with-few-books-pile-up.md) | Nothing limits the nights that stay open with a few books |
| [open-no-change-between-stalls](bugs/open-no-change-between-stalls.md) | A node that never runs for a second between stalls takes no change |
| [open-old-name-with-few-witnesses](bugs/open-old-name-with-few-witnesses.md) | A name from before 0.3.0 can be used again if t or fewer members know it |
| [open-order-restored-before-the-upgrade](bugs/open-order-restored-before-the-upgrade.md) | An order that was restored before the upgrade passed for the bank's newest |
| [open-pauses-in-every-layer](bugs/open-pauses-in-every-layer.md) | A pause in every layer adds 44% to the time after the cut-off |
| [open-port-taken-from-a-browser](bugs/open-port-taken-from-a-browser.md) | A browser or Prometheus sends its token to whoever has a stopped node's port |
| [open-restored-folder-revives-tokens](bugs/open-restored-folder-revives-tokens.md) | Restoring a whole folder brings back the tokens that were revoked since the backup |
| [open-slip-of-units](bugs/open-slip-of-units.md) | A book in the wrong units is not always refused |
| [open-slow-cold-night](bugs/open-slow-cold-night.md) | A long cold night on very slow links misses the simulator's limit |
| [operator-1-slow-fetch-gives-up-results](bugs/operator-1-slow-fetch-gives-up-results.md) | A restored node gave up every old result if one took over a minute to fetch |
| [operator-10-interrupted-receipt](bugs/operator-10-interrupted-receipt.md) | `receipt` no longer gave the receipt of a night that an upgrade interrupted |
| [operator-11-doctor-misses-loose-permissions](bugs/operator-11-doctor-misses-loose-permissions.md) | `doctor` passed a folder that all users may write |
| [operator-12-lost-result-blocks-later-reports](bugs/operator-12-lost-result-blocks-later-reports.md) | A damaged result that no peer kept blocked the next night's report |
| [operator-13-going-back-leaves-figures](bugs/operator-13-going-back-leaves-figures.md) | Going back left the open night's book on the disk |
| [operator-14-crash-in-discard-keeps-tables](bugs/operator-14-crash-in-discard-keeps-tables.md) | A crash in the middle of a discard kept the result on disk for ever |
| [operator-15-one-stat-error-loses-tokens](bugs/operator-15-one-stat-error-loses-tokens.md) | One I/O error made `token new` erase all other named tokens |
| [operator-16-drifting-clock-is-trusted](bugs/operator-16-drifting-clock-is-trusted.md) | A clock that drifted was never noticed while the links stayed up |
| [operator-17-failed-sync-then-restart](bugs/operator-17-failed-sync-then-restart.md) | After a failed sync and a restart, a clean reboot left the archive damaged |
| [operator-2-late-upgrader-locked-out](bugs/operator-2-late-upgrader-locked-out.md) | A bank that upgraded after the others was locked out of tonight's session |
| [operator-3-wrong-private-output-after-upgrade](bugs/operator-3-wrong-private-output-after-upgrade.md) | A private output of the second release could be unpadded wrongly, every time |
| [operator-4-key-command-restore](bugs/operator-4-key-command-restore.md) | A node with `key_command` did not start from the documented backup |
| [operator-5-audit-line-after-full-disk](bugs/operator-5-audit-line-after-full-disk.md) | After a full disk, the next change was missing from the audit log |
| [operator-7-one-stat-error-loses-receipts](bugs/operator-7-one-stat-error-loses-receipts.md) | One I/O error during the upgrade lost the bank's receipts and open figures |
| [operator-8-one-gap-hides-older-results](bugs/operator-8-one-gap-hides-older-results.md) | A member that lacked one result was taken to have discarded all before it |
| [operator-9-private-table-silently-empty](bugs/operator-9-private-table-silently-empty.md) | A private table that could not be unpadded was served as a valid, empty one |
| [operator-K25-sessions-together-fill-the-disk](bugs/operator-K25-sessions-together-fill-the-disk.md) | Sessions that each fit a node's disk together stopped it at every start |
| [operator-K38-one-twin-is-never-told](bugs/operator-K38-one-twin-is-never-told.md) | Of two nodes with one key, one was never told |
| [operator-K5-result-not-inherited](bugs/operator-K5-result-not-inherited.md) | After an upgrade one bank had a night's certified result, and the others had none |
| [operator-K6-two-rosters-after-upgrade](bugs/operator-K6-two-rosters-after-upgrade.md) | Two rosters served after an upgrade |
| [operator-empty-archive-passes-for-new](bugs/operator-empty-archive-passes-for-new.md) | An empty `data/archive` passed for a new one |
| [order-approves-dropped-nights-again](bugs/order-approves-dropped-nights-again.md) | With over 16 nights waiting, an order approved the dropped ones again and again |
| [order-cleared-before-the-upgrade-revives](bugs/order-cleared-before-the-upgrade-revives.md) | A restore after the upgrade revived an order that the bank had cleared before it |
| [order-log-first-version](bugs/order-log-first-version.md) | The log's list of orders stopped good orders, and let an outdated one act |
| [orders-dated-retry-undoes-a-later-change](bugs/orders-dated-retry-undoes-a-later-change.md) | The retry of a `schedule clear` without a prefix, or of a change of holidays, undid a later change |
| [orders-refusal-does-not-say-unsaved](bugs/orders-refusal-does-not-say-unsaved.md) | `schedule set` at a joining node did not say that it had saved nothing |
| [orders-y1-1-manual-said-an-order-was-saved](bugs/orders-y1-1-manual-said-an-order-was-saved.md) | The manual said that an order is saved which a joining node refuses |
| [outdated-table-fails-schedule-list](bugs/outdated-table-fails-schedule-list.md) | An order with an outdated table over `bank` made `schedule list` fail |
| [own-retry-undoes-a-later-word](bugs/own-retry-undoes-a-later-word.md) | A command's own retry undid the `approve` or `cancel` that followed it |
| [page-1-status-page-shows-false-green](bugs/page-1-status-page-shows-false-green.md) | The status page showed false green |
| [page-z2-3-far-cut-off-froze-the-page](bugs/page-z2-3-far-cut-off-froze-the-page.md) | One bank's cut-off in the wrong unit froze the others' status pages |
| [pause-uses-up-a-tokens-guesses](bugs/pause-uses-up-a-tokens-guesses.md) | A `file` token was told of refusals that never were |
| [paused-node-lets-the-draft-win](bugs/paused-node-lets-the-draft-win.md) | After a pause of the node, a draft beat the correction that was sent seconds later |
| [posted-job-takes-negative-limits](bugs/posted-job-takes-negative-limits.md) | A posted clearing job could have a negative limit |
| [programs-1-program-without-input-kills-every-node](bugs/programs-1-program-without-input-kills-every-node.md) | A program without an input killed every node, at every start |
| [programs-2-compile-exhausts-memory](bugs/programs-2-compile-exhausts-memory.md) | Previewing a job that was too large killed the node |
| [programs-3-slow-compile-blocks-books](bugs/programs-3-slow-compile-blocks-books.md) | Two previews of a slow program stopped a node from taking books |
| [programs-4-json-result-has-a-key-twice](bugs/programs-4-json-result-has-a-key-twice.md) | A result's JSON rows could have one key twice |
| [programs-5-followed-member-kills-every-node](bugs/programs-5-followed-member-kills-every-node.md) | An undeclared parameter in a followed member's job killed its followers, or falsified their reports |
| [programs-6-proposer-relabels-the-banks](bugs/programs-6-proposer-relabels-the-banks.md) | A proposer could relabel the banks |
| [programs-7-twice-listed-cell-hides-a-breach](bugs/programs-7-twice-listed-cell-hides-a-breach.md) | A cell that was listed twice passed for the same terms, and hid a breach |
| [programs-8-report-calls-a-hidden-breach-cured](bugs/programs-8-report-calls-a-hidden-breach-cured.md) | The report took a suppressed alert for no breach |
| [programs-z2-1-map-hid-one-holder](bugs/programs-z2-1-map-hid-one-holder.md) | A condition that one bank could meet got no warning if it counted through a map |
| [python-order-set-before-its-warning](bugs/python-order-set-before-its-warning.md) | Python's `set_schedule` raised a warning after it had set the order |
| [python-respells-values](bugs/python-respells-values.md) | Python changed identifiers, and spelled options otherwise than the frame |
| [python-x8-4-overlapping-runs-lost-the-note](bugs/python-x8-4-overlapping-runs-lost-the-note.md) | Python refused one of two overlapping runs of a keyed job |
| [python-z2-4-midnight-lost-its-zone](bugs/python-z2-4-midnight-lost-its-zone.md) | Python dropped the zone of a moment that is local midnight |
| [receipts-x3-3-restarts-dropped-the-copies](bugs/receipts-x3-3-restarts-dropped-the-copies.md) | A rolling restart dropped every copy of a dead bank's receipt |
| [record-1-restores-in-turn-split-the-order](bugs/record-1-restores-in-turn-split-the-order.md) | Restores in turn split the log's order, and a receipted book was lost |
| [record-10-roster-change-voids-receipts](bugs/record-10-roster-change-voids-receipts.md) | A key rotation voided the receipts of a night that was seconds late |
| [record-11-flipped-bit-undoes-commit](bugs/record-11-flipped-bit-undoes-commit.md) | One flipped bit after a crash, and the node started without what it had acknowledged |
| [record-12-old-result-after-a-newer-one](bugs/record-12-old-result-after-a-newer-one.md) | After a change of roster a bank got an old result after a newer one, or never |
| [record-13-cancelled-name-reopens](bugs/record-13-cancelled-name-reopens.md) | A cancelled name opened again under the next roster, and got a result |
| [record-15-backup-revives-withdrawn-approval](bugs/record-15-backup-revives-withdrawn-approval.md) | A restored backup cast a withdrawn approval again, and the withdrawn book counted |
| [record-16-lagging-listener-called-unsound](bugs/record-16-lagging-listener-called-unsound.md) | A filer exited 6 because one honest member had yet to follow a change of roster |
| [record-17-false-twin-alarm](bugs/record-17-false-twin-alarm.md) | A node that restarted while a peer was paused was told that another node uses its key |
| [record-2-result-and-abandonment](bugs/record-2-result-and-abandonment.md) | Two unnoticed restores gave one night both a result and an abandonment |
| [record-5-forgotten-draft-wins](bugs/record-5-forgotten-draft-wins.md) | After a restore, a forgotten draft replaced the book that followed it |
| [record-6-book-denied-for-a-moment](bugs/record-6-book-denied-for-a-moment.md) | A node that missed the end of a night denied for a moment that its book counted |
| [record-7-roster-change-drops-votes](bugs/record-7-roster-change-drops-votes.md) | A change of roster dropped the votes to extend, cut off or cancel a night |
| [record-9-retry-after-lost-disk](bugs/record-9-retry-after-lost-disk.md) | After a lost disk, a retried draft undid a receipted correction |
| [rejoiner-takes-its-old-night-for-last](bugs/rejoiner-takes-its-old-night-for-last.md) | A bank that had rejoined took a night of its first membership for last night |
| [report-z2-7-side-job-saved-an-empty-report](bugs/report-z2-7-side-job-saved-an-empty-report.md) | After another program's session, `report --out` saved an empty report |
| [reports-w2-7-alert-of-another-type](bugs/reports-w2-7-alert-of-another-type.md) | The summary said "0 raised" for an alert that was 1.00, or a count |
| [rerun-files-a-backups-draft](bugs/rerun-files-a-backups-draft.md) | `approve --from` filed a corrected draft from a backup that never caught up |
| [rerun-is-compared-with-its-own-night](bugs/rerun-is-compared-with-its-own-night.md) | A rerun's report compared it with its own night |
| [restore-of-a-leavers-data](bugs/restore-of-a-leavers-data.md) | A node served the private outputs of a bank that had left, from that bank's `data/` |
| [restored-follower-takes-its-replaced-job](bugs/restored-follower-takes-its-replaced-job.md) | A restored follower that gave no job got the one that it had replaced |
| [restored-node-answers-from-its-backup](bugs/restored-node-answers-from-its-backup.md) | A restored node gave an old night as `latest`, and a corrected draft as accepted |
| [restored-order-brings-back-its-level](bugs/restored-order-brings-back-its-level.md) | An order that was restored before the upgrade brought back its old level of disclosure |
| [restored-order-brings-old-limits-back](bugs/restored-order-brings-old-limits-back.md) | A restored order brought old limits back |
| [restored-order-heeds-an-old-catalogue](bugs/restored-order-heeds-an-old-catalogue.md) | A restored order still brought an old limit back, in three ways |
| [restored-order-overrules-an-approval-by-hand](bugs/restored-order-overrules-an-approval-by-hand.md) | After a restore, an order cast again an approval that the bank had replaced by hand |
| [results-keyless-result-cannot-be-saved](bugs/results-keyless-result-cannot-be-saved.md) | Without the key of its day, `result --out` saved nothing of a night |
| [retry-of-an-order-undoes-a-clear](bugs/retry-of-an-order-undoes-a-clear.md) | The retry of a `schedule set` undid a later `clear` |
| [retry-undoes-a-clear-across-a-restart](bugs/retry-undoes-a-clear-across-a-restart.md) | After a restart, the retry of an order undid a later `clear` |
| [retry-vouches-for-an-old-file](bugs/retry-vouches-for-an-old-file.md) | A command's own retry made a follower's old file vouch |
| [roster-change-drops-open-nights](bugs/roster-change-drops-open-nights.md) | A change of roster dropped open nights if more than 16 were open |
| [rosters-1-bank-table-shifts](bugs/rosters-1-bank-table-shifts.md) | After a member was replaced, a table over `bank` gave each bank another bank's row |
| [rosters-10-newcomer-splits-the-night](bugs/rosters-10-newcomer-splits-the-night.md) | A newcomer fell back on its own file, and the night never opened |
| [rosters-11-late-renewal-overrides-newer-word](bugs/rosters-11-late-renewal-overrides-newer-word.md) | After a change of roster, a late renewal overrode what the bank had said since |
| [rosters-12-cancelled-night-resets-the-baseline](bugs/rosters-12-cancelled-night-resets-the-baseline.md) | After a cancelled night, one member could take the followers back to an older grouping |
| [rosters-12-five-smaller-ones](bugs/rosters-12-five-smaller-ones.md) | Five smaller faults of rosters and timetables |
| [rosters-13-orders-run-a-night-twice](bugs/rosters-13-orders-run-a-night-twice.md) | Standing orders ran one night twice across a change of roster |
| [rosters-14-chosen-roster-skips-nights](bugs/rosters-14-chosen-roster-skips-nights.md) | A night was skipped if a chosen roster was still waiting at its cut-off |
| [rosters-2-name-with-a-result-runs-again](bugs/rosters-2-name-with-a-result-runs-again.md) | A name that had a result ran again, and the second result hid the first |
| [rosters-4-one-dead-stayer-ends-the-consortium](bugs/rosters-4-one-dead-stayer-ends-the-consortium.md) | One dead member ended the consortium for good, if few members stayed |
| [rosters-5-last-quarter-falls-back](bugs/rosters-5-last-quarter-falls-back.md) | An order took its own approval in flight for a split |
| [rosters-6-extend-then-approve-gives-up](bugs/rosters-6-extend-then-approve-gives-up.md) | A bank that had just voted to extend a night gave it up at once |
| [rosters-7-newcomer-keeps-a-dropped-roster](bugs/rosters-7-newcomer-keeps-a-dropped-roster.md) | A newcomer was silently put back on a roster that had been dropped |
| [rosters-8-cutoff-outlives-cancel](bugs/rosters-8-cutoff-outlives-cancel.md) | A `cutoff` for terms that never opened sealed the next session of that name |
| [rosters-9-leaver-loses-its-last-result](bugs/rosters-9-leaver-loses-its-last-result.md) | A bank that left could not read the night that the change had waited for |
| [rosters-K30-overlapping-nights-starve-a-change](bugs/rosters-K30-overlapping-nights-starve-a-change.md) | Overlapping nights put a change of roster off until its approvals lapsed |
| [rosters-absentee-loses-results-in-steps](bugs/rosters-absentee-loses-results-in-steps.md) | A bank that was away for several changes got an old result after a newer one, or never |
| [rosters-backup-before-upgrade-ignores-history](bugs/rosters-backup-before-upgrade-ignores-history.md) | A backup from before the upgrade did not follow the folder's history |
| [rosters-few-old-members-caught-up-early](bugs/rosters-few-old-members-caught-up-early.md) | With few old members left, a node said `caught-up` before its old receipts were back |
| [rosters-filer-puts-a-change-off](bugs/rosters-filer-puts-a-change-off.md) | One filer put a change of roster off from night to night |
| [rosters-held-night-is-not-seen-as-late](bugs/rosters-held-night-is-not-seen-as-late.md) | A held night lost its five minutes if its cut-off came while it got its time back |
| [rosters-held-night-shuts-a-bank-out](bugs/rosters-held-night-shuts-a-bank-out.md) | A night that a change of roster had held back was sealed without a bank that submitted in time |
| [rosters-held-night-shuts-filers-out](bugs/rosters-held-night-shuts-filers-out.md) | A night that a change of roster held back ran without its filers |
| [rosters-leaver-fails-doctor](bugs/rosters-leaver-fails-doctor.md) | A leaver's `doctor` called its folder unsound |
| [rosters-leaver-keeps-its-book](bugs/rosters-leaver-keeps-its-book.md) | A bank that left kept its book of a night that never ran |
| [rosters-leavers-that-got-no-results](bugs/rosters-leavers-that-got-no-results.md) | Some banks that had left still got no results, or waited for them for ever |
| [rosters-lost-disk-loses-old-receipts](bugs/rosters-lost-disk-loses-old-receipts.md) | A lost disk lost the bank's receipts of earlier rosters |
| [rosters-moved-members-pass-for-stayers](bugs/rosters-moved-members-pass-for-stayers.md) | Members that moved to new folders passed for stayers, and one dead member ended the consortium |
| [rosters-recalled-name-opens](bugs/rosters-recalled-name-opens.md) | The ledger let a recalled name open |
| [rosters-rejoined-old-node-waited-for-a-retired-member](bugs/rosters-rejoined-old-node-waited-for-a-retired-member.md) | The old node of a bank that joined again caught up for ever once another old member had retired |
| [rosters-removed-while-away](bugs/rosters-removed-while-away.md) | A bank that was removed while it was away could not fetch its last results |
| [rosters-restart-lengthens-a-held-night](bugs/rosters-restart-lengthens-a-held-night.md) | A restart began a held night's wait again, and counted the downtime as time that the night was held |
| [rosters-restore-after-two-rotations-has-left](bugs/rosters-restore-after-two-rotations-has-left.md) | A member that restored a backup from before two rotations said that it had left |
| [rosters-restore-takes-foreign-data](bugs/rosters-restore-takes-foreign-data.md) | After a change of roster, a node served another bank's `data/`, or erased a backup's receipts |
| [rosters-two-charters](bugs/rosters-two-charters.md) | Restores in turn gave a pending roster two charters |
| [rosters-upgraded-leaver-has-a-broken-history](bugs/rosters-upgraded-leaver-has-a-broken-history.md) | A bank that had left and upgraded kept an unproven term in its history |
| [rosters-w1-2-leaver-was-always-catching-up](bugs/rosters-w1-2-leaver-was-always-catching-up.md) | A bank that had left was told for ever to try again |
| [saving-replaces-the-log](bugs/saving-replaces-the-log.md) | Saving to `/dev/stdout` replaced the log that a job appended to |
| [schedule-clear-waited-for-the-log](bugs/schedule-clear-waited-for-the-log.md) | In an outage, `schedule clear` waited 20 s for each `schedule set` before it |
| [second-rerun-is-compared-with-the-first](bugs/second-rerun-is-compared-with-the-first.md) | The second rerun of a cancelled night was compared with the first |
| [sheet-under-a-title-left-out](bugs/sheet-under-a-title-left-out.md) | A table that went on in a second sheet under a title lost those rows |
| [shorter-lead-hides-last-night](bugs/shorter-lead-hides-last-night.md) | A shorter lead hid last night, and one member undid a regrouping |
| [show-calls-a-dead-order-effective](bugs/show-calls-a-dead-order-effective.md) | After a restore, `schedule show` said that a replaced order takes effect |
| [side-session-sends-followers-to-their-first-file](bugs/side-session-sends-followers-to-their-first-file.md) | A session of another program sent the followers back to their first catalogue |
| [sim-restores-did-not-fit-the-limit](bugs/sim-restores-did-not-fit-the-limit.md) | Two seeds of the simulator's restores could not end within its limit |
| [slow-preview-blocks-schedule-set](bugs/slow-preview-blocks-schedule-set.md) | A reader's slow preview kept `schedule set` waiting |
| [stale-approval-lets-one-member-undo](bugs/stale-approval-lets-one-member-undo.md) | A follower took its own approval for the terms of a cancelled night |
| [status-quotes-limits](bugs/status-quotes-limits.md) | The status quoted a proposal's cells and limits to a token without rights |
| [status-says-more-than-it-knows](bugs/status-says-more-than-it-knows.md) | The status named an old result as the last, and showed no votes to cancel |
| [stopped-approval-overtakes-cancel](bugs/stopped-approval-overtakes-cancel.md) | An `approve` that was stopped with Ctrl-C undid the `cancel` that followed it |
| [strangers-token-list-is-believed](bugs/strangers-token-list-is-believed.md) | A list of tokens that another user had put in the folder was believed |
| [submit-waits-past-its-limit](bugs/submit-waits-past-its-limit.md) | On a node that hangs, `submit` waited for twice its limit |
| [subtotal-row-added](bugs/subtotal-row-added.md) | A subtotal that repeated its cell was added |
| [suffix-reads-as-a-time](bugs/suffix-reads-as-a-time.md) | A side run whose suffix read as a time became last night |
| [summary-warnings-stop-no-approval](bugs/summary-warnings-stop-no-approval.md) | `unless_warned` approved a program whose summary had warnings |
| [test-approved-before-the-offer-came](bugs/test-approved-before-the-offer-came.md) | A test approved a past night at a bank that had not heard of it |
| [tests-expiry-waited-for-the-newest-only](bugs/tests-expiry-waited-for-the-newest-only.md) | The test of discarded results failed once in a hundred runs |
| [tests-recorder-could-not-upgrade-a-stranded-bank](bugs/tests-recorder-could-not-upgrade-a-stranded-bank.md) | The history check could not upgrade a bank that the others had left behind |
| [tests-recorder-named-a-past-cut-off](bugs/tests-recorder-named-a-past-cut-off.md) | The history check blamed the node for two mistakes of its own |
| [tile-stays-green-after-downtime](bugs/tile-stays-green-after-downtime.md) | The page's tile stayed green if a night was cancelled while the node was down |
| [token-lost-to-an-unwritable-file](bugs/token-lost-to-an-unwritable-file.md) | `token new --out` ended the old token, and then could not save the new one |
| [tokens-only-token-revived-after-the-upgrade](bugs/tokens-only-token-revived-after-the-upgrade.md) | A bank's only token, revoked before the upgrade, came back with a restore after it |
| [tokens-x4-3-new-list-passed-for-a-backup](bugs/tokens-x4-3-new-list-passed-for-a-backup.md) | Tokens that were made before a node caught up ended after a restart |
| [tokens-x4-5-file-held-a-dead-token](bugs/tokens-x4-5-file-held-a-dead-token.md) | `token new --out` left a dead token in the file while the node waited for the log |
| [tokens-x4-8-restored-leaver-never-settled](bugs/tokens-x4-8-restored-leaver-never-settled.md) | At a restored bank that had left, a backup's tokens were told for ever to try again |
| [unknown-alerts-read-as-not-raised](bugs/unknown-alerts-read-as-not-raised.md) | A result's summary took unknown alerts for ones that are not raised |
| [upgrade-abandonment-not-inherited](bugs/upgrade-abandonment-not-inherited.md) | The others upgraded past an abandonment that one bank held certified |
| [upgrade-another-banks-old-backup](bugs/upgrade-another-banks-old-backup.md) | After the upgrade, a node took another member's old backup for its own |
| [upgrade-cancelled-rerun-keeps-figures](bugs/upgrade-cancelled-rerun-keeps-figures.md) | A cancelled rerun left the interrupted book on disk, unlisted |
| [upgrade-check-advises-a-restore](bugs/upgrade-check-advises-a-restore.md) | `upgrade --check` beside a busy node said that the disk had failed |
| [upgrade-first-release-order-misses-a-night](bugs/upgrade-first-release-order-misses-a-night.md) | After the upgrade from the first release, `doctor` missed a night from before the order was set |
| [upgrade-follow-skips-the-proof](bugs/upgrade-follow-skips-the-proof.md) | `roster follow` at a late upgrader skipped the upgrade's proof, and the bank never got a result again |
| [upgrade-interrupted-name-gets-the-old-book](bugs/upgrade-interrupted-name-gets-the-old-book.md) | A later roster opened an interrupted session's name, and a founder's node filed its old book unasked |
| [upgrade-interrupted-name-opens-again](bugs/upgrade-interrupted-name-opens-again.md) | An interrupted session's name could be used again |
| [upgrade-late-status-gives-no-advice](bugs/upgrade-late-status-gives-no-advice.md) | A late upgrader's `status` did not say that tonight's session needs a new approval |
| [upgrade-late-upgraders-book-is-erased](bugs/upgrade-late-upgraders-book-is-erased.md) | A late upgrader's saved book was erased when the others opened that night |
| [upgrade-read-only-settings](bugs/upgrade-read-only-settings.md) | With a read-only `node.toml`, the upgrade from the first release ended the node at every start |
| [upgrade-refused-rerun-erases-figures](bugs/upgrade-refused-rerun-erases-figures.md) | A refused `approve --from` erased the saved figures of the session that it named |
| [upgrade-rerun-files-a-corrected-draft](bugs/upgrade-rerun-files-a-corrected-draft.md) | After a restore and an upgrade, `approve --from` filed a draft that the bank had corrected |
| [upgrade-rerun-files-nothing-in-silence](bugs/upgrade-rerun-files-nothing-in-silence.md) | `approve --from` filed nothing, and said what it says when it files |
| [upgrade-rerun-refiles-by-position](bugs/upgrade-rerun-refiles-by-position.md) | After an upgrade and a change of members, `approve --from` booked each debt to another bank |
| [upgrade-second-release-pad-is-guessed](bugs/upgrade-second-release-pad-is-guessed.md) | A private output of the second release could be read wrongly, once in 2^32 times |
| [upgrade-second-rerun-undoes-correction](bugs/upgrade-second-rerun-undoes-correction.md) | A second `approve --from` filed the draft that the bank had corrected in the first rerun |
| [upgrade-start-erases-other-folders](bugs/upgrade-start-erases-other-folders.md) | Every start deleted any other folder in `data/archive` |
| [upgrade-takes-a-lost-engine-for-none](bugs/upgrade-takes-a-lost-engine-for-none.md) | A folder of the first release was upgraded although its engine's index was gone |
| [upgrade-takes-another-members-data](bugs/upgrade-takes-another-members-data.md) | At the upgrade, a node took another member's `data/` for its own |
| [upgrade-withheld-output-blames-the-key](bugs/upgrade-withheld-output-blames-the-key.md) | The message for a withheld private output blamed the bank's key |
| [verify-believes-unsigned-succession](bugs/verify-believes-unsigned-succession.md) | `verify --history` believed an unsigned succession, and called a genuine result late |
| [verify-passes-without-private-table](bugs/verify-passes-without-private-table.md) | `verify` passed a folder whose private table had been deleted |
| [verify-private-result-fails-its-roster](bugs/verify-private-result-fails-its-roster.md) | A genuine result with a private table failed under its own roster, if it was saved after a change |
| [verify-refuses-a-discarded-results-folder](bugs/verify-refuses-a-discarded-results-folder.md) | `verify` failed on the folder that `result --out` saves for a discarded result |
| [what-if-hides-a-missing-night](bugs/what-if-hides-a-missing-night.md) | A what-if session hid that the order's night had no result |
| [what-if-session-becomes-last-night](bugs/what-if-session-becomes-last-night.md) | A what-if run of the clearing job became every bank's catalogue |
| [withdrawn-rerun-hides-the-saved-figures](bugs/withdrawn-rerun-hides-the-saved-figures.md) | After a withdrawn rerun, an interrupted night's figures stayed on disk and were not listed |
| [words-backup-keeps-a-withdrawn-cutoff](bugs/words-backup-keeps-a-withdrawn-cutoff.md) | A backup without an approval cast a `cutoff` that the bank had withdrawn |
| [words-backup-lacks-a-cancelled-night](bugs/words-backup-lacks-a-cancelled-night.md) | A bank's votes were lost if its node missed a change of roster and its backup lacked them |
| [words-backup-revives-word-across-rosters](bugs/words-backup-revives-word-across-rosters.md) | After a change of roster, a backup cast a vote or an approval that its bank had taken back |
| [words-lost-by-a-node-that-missed-the-change](bugs/words-lost-by-a-node-that-missed-the-change.md) | A node that was down at a change of roster carried no approval or cancellation over |
| [words-order-promises-cancelled-night](bugs/words-order-promises-cancelled-night.md) | An order passed over a cancelled night while every tool said that it would approve it |
| [words-order-takes-cancel-back](bugs/words-order-takes-cancel-back.md) | At a change of roster, a standing order took a cancellation back |
| [words-restore-while-a-change-completes](bugs/words-restore-while-a-change-completes.md) | A restore while a change of roster completed lost the bank's votes |
| [words-restored-node-drops-cancel-vote](bugs/words-restored-node-drops-cancel-vote.md) | A restored node did not learn its vote to cancel, and a change of roster dropped the vote |
| [words-restored-node-drops-its-timing](bugs/words-restored-node-drops-its-timing.md) | A restored node dropped its vote to extend, or its word on a cut-off, at the next change of roster |
| [words-taking-back-was-confirmed-too-soon](bugs/words-taking-back-was-confirmed-too-soon.md) | `approve` said that it had taken back a vote to cancel which the log still had |
| [words-tokens-and-abandon-out-of-order](bugs/words-tokens-and-abandon-out-of-order.md) | After a pause, `token new` or `abandon` could outlast the command that took it back |
| [words-vote-taken-back-in-an-outage-counts](bugs/words-vote-taken-back-in-an-outage-counts.md) | A vote that was taken back during an outage still ended the night |
| [words-x3-4-vote-lost-before-the-night-reopened](bugs/words-x3-4-vote-lost-before-the-night-reopened.md) | A carried vote was lost with a disk that went before its night had opened again |
| [words-x3-vote-taken-back-was-cast-again](bugs/words-x3-vote-taken-back-was-cast-again.md) | A vote that was taken back just before a switch of roster was cast again after a lost disk |
| [words-x4-1-command-was-dated-by-its-last-request](bugs/words-x4-1-command-was-dated-by-its-last-request.md) | After a pause, `schedule set` outlasted the `clear` that followed it |
| [words-x7-6-withdrawn-cutoff-was-cast-again](bugs/words-x7-6-withdrawn-cutoff-was-cast-again.md) | A `cutoff` that the bank had withdrawn was cast again after a lost disk |
