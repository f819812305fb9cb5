# The journal

Each entry records one design decision: the problem, the options with their numbers, what failed and why one was chosen. An entry describes the code
as it was then, and its figures are of that time. [The manual](../docs/README.md) describes today's product, and
[Performance](../docs/reference/performance.md) has today's figures.

The last column says whether the decision still stands. Where it stands only *in part*, or was *replaced*, a note at the top of the entry says what has changed.
A gain is often from a single run, or from several changes together: the entry says which. Sizes are for one node, and for 100 banks with 200,000 cells unless
another size is named here or in the entry.

Every reviewer and tester in these entries is a model. For the shape of the whole, start with [pull-exchange](pull-exchange.md), [ring](ring.md), [dealt-masks](dealt-masks.md) and [log-fates](log-fates.md).
[night](night.md) then shows what they added up to.

## Arithmetic and gates

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [ring](ring.md) | Shares are taken modulo powers of 65521, and each wire has its own precision. | With two other changes, a night sent 871 MB in place of 4,756. | Holds |
| [comparisons](comparisons.md) | One gate for all thresholds. It looks up four bits at a time, and its tree works on one digit. | 10 layers became 4, and the stock fell from 1,373 MB (calculated) to about 160. | In part. See [window-gate](window-gate.md) and [steps-in-flight](steps-in-flight.md) |
| [window-gate](window-gate.md) | An alert with a small limit compares only its low digits, and tests the high ones for equality. | 802 MB a night in place of 998. | In part. See [five-hops](five-hops.md) |
| [five-hops](five-hops.md) | A window's leaves are joined in one round, and `significant` ends with a short one. | Five hops in place of seven, for 110 MB: 2.17 s after the cut-off among 100. | Holds |
| [secret-keys](secret-keys.md) | Secret names are matched by a tree of polynomial products, with no shuffle and no sort. | 1,000 keys a bank take 2.8 GB and 85 layers, where a merging network would take 14 GB and 510. | Holds |
| [cliffs](cliffs.md) | Methods of ordering are chosen by price, and whole steps fade out with their length. | `top-share` of 600 markets takes 29 layers in place of 85. | Holds |
| [shared-masks](shared-masks.md) | Products with a common operand share its mask, in a *bundle*. | About 51 bytes a product in place of 74, at 16 banks. | Holds |
| [risk-measures](risk-measures.md) | Goldschmidt's method for division and roots, selection by digits for medians, and an item for whole matrices. | A root takes 27 layers in place of over 100. A 100 × 100 product sends 5 MB in place of 81. | Holds |
| [recipe-for-a-gate](recipe-for-a-gate.md) | No public node gets a gate, and a gate on one bank's row is refused when it is compiled. | A trial gate that followed the recipe gave a wrong result and a panic. Now it gives neither. | Holds |
| [matrix-kernel](matrix-kernel.md) | One matrix kernel over a trait of lanes, which reduces once for each output. | 17 times the first version's rate in 2^61−1. | In part. Only `field` programs use it |
| [rejected-savings](rejected-savings.md) | Packed sharing, opening before the seal and some twenty other savings are not built. | Nothing. It says what each would save and cost. | Holds |

## Inputs and their proofs

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [dealing](dealing.md) | Each section of a dealing has its own check, which is hashed into the next challenge. The dealer works in stripes. | A cheat cannot pick its secrets after seeing a challenge. A large dealing takes a third less time. | In part. Sections no longer chain, and its figures are for fields |
| [lean-nodes](lean-nodes.md) | The lab has lean nodes, and checks the fit by an estimate of a healthy run. | A node of the default night takes about 420 MiB of memory and 270 of disk among seven. | Holds |
| [long-books-in-pieces](long-books-in-pieces.md) | A long book's shares travel in pieces, which its dealer computes when they are asked for. | Among 100, dealing a million cells takes 458 MB in place of 1,048. | In part |
| [reserve-of-long-books](reserve-of-long-books.md) | Repairs go in stages, a correction shares its draft's blobs, an exposure saves nothing, and the window borrows more. | A register asks 18 GiB of disk in place of 23, and that holds against open repairs. | Holds |
| [slow-members](slow-members.md) | A member that keeps restarting is seeded, and deals no stock that the others can make. | It costs about as much as a dead one. The night in which a fault begins still costs more. | Holds |
| [books-before-stock](books-before-stock.md) | Long books are computed and checked beside the turns, and a member that is late with its own book leaves the stock alone. | A slow bank is no longer shut out. | In part. See [work-that-still-counts](work-that-still-counts.md) |
| [work-that-still-counts](work-that-still-counts.md) | A slow member reads all inputs first, leaves new lots to the others, and puts its late book ahead of everything. | A slow engine sees the full stock after 5 s, where it took 20 to 32. | Holds |
| [honeybadgermpc](honeybadgermpc.md) | No commitment to each share: public-key work is done once for each batch. | It shows that proofs for each share take 99% of that system's dealer. | Holds |
| [headers-and-dispersal](headers-and-dispersal.md) | Only a header's digest goes in the log, and shares travel while it is ordered. | With the ring, the slowest receipt took 7.2 s in place of 21. | In part. See [pacing-the-stock](pacing-the-stock.md) |
| [input-proofs](input-proofs.md) | Each bank proves its own bounds, with a fully linear proof. | The check needs no stock, and one opening. | Replaced by [spot-checks](spot-checks.md) |
| [spot-checks](spot-checks.md) | A dealer commits to a code of its proof's values, and each party checks a few columns before it acks. | A filer uploads 19 MB in place of 688, with packed shares. | Holds |
| [cost-of-a-book](cost-of-a-book.md) | A false column fails the code's test, so the code is shorter and the linear test takes fewer spots. | A packet has 17.5 MB in place of 19, and a check takes about a third less. | Holds |
| [slips](slips.md) | A quorum's acks are a proof's verdict, and nobody needs a slip after that. | A member saves 1.7 MB of a book in place of 10.3, and opens no proof. | Holds |
| [proof-check](proof-check.md) | A second reviewer read the proof and planted 122 faults. Each random choice gets a test of its own. | No false book passed. 22 faults had failed no test, and now do. | Holds |
| [bank-supplied-products](bank-supplied-products.md) | A bank deals and proves whatever depends on its input alone. | The level `cells` needs no stock, where it took 61 million items. | Holds |
| [claims-in-a-ring](claims-in-a-ring.md) | The compiler works out the digits in which each claim is checked. Three squares show that a value is not negative. | A book deals 2.1 MB in place of 4.2. | Holds |
| [claims-over-arrays](claims-over-arrays.md) | Claims are aligned or copied, and linear operations run backwards. Only what the program reads is shared. | A book shares 1.7 MB in place of 10.3. The backward pass takes 6 ms, where its first version took 16. | Holds |
| [revisions-of-books](revisions-of-books.md) | The sender numbers a bank's books, and the ledger takes only higher numbers. | No rerun undoes a correction. Trails, key tables, ages and the ration of guesses are gone. | Holds |
| [decisions](decisions.md) | The ledger holds each bank's approvals, votes, orders and tokens, under the sender's revision. | No rerun or restore undoes an ending. Nothing is merged into a disk. | Holds |
| [filers](filers.md) | Members fold filers' books into one masked total, and forget them. | No node keeps 20 GB of books (calculated), and a lost disk repairs none. | Holds |
| [filers-rate](filers-rate.md) | The next tranche is carried while one is folded, and a crowd's last books wait for nobody. | 1,000 filers at 16 members take about 10 s less. | Holds |
| [packed-folds](packed-folds.md) | Filers' shares are packed, and a quorum lowers the packing when folds stall. | A packet of 19 MB in place of 126 (calculated). Among 16 members it measured 14.6 in place of 27.0. | Replaced by [encrypted-books](encrypted-books.md) |
| [encrypted-books](encrypted-books.md) | A filer encrypts its book with Ring-LWE and shares only the key, so any quorum can fold. | A packet has 12 MB whichever members fail. When 33 of 100 die, the slowest 1% wait 30 s in place of 86. | Holds |
| [rush-of-long-books](rush-of-long-books.md) | Filers' books get a fifth of a full uplink, the cipher's product uses transforms, and the rota of checks is deleted. | A check takes 7.9 ms in place of 8.9. The rota saved nothing. | Holds |
| [filers-in-a-rush](filers-in-a-rush.md) | Spare transfers rest on a full link, connections last, and a filer keeps drafts in place of packets. | Spares cost a thin link a second a minute in a model, where they took a quarter of it. | Holds |
| [cost-of-a-fold](cost-of-a-fold.md) | Folds keep their pace, and whole blocks' parity sums are freed. | Arithmetic is an eighth of a fold's cost. A night takes about 40 MiB less. | Holds |
| [the-rush-at-scale](the-rush-at-scale.md) | A steep rush is dealt ahead. Filers and members ask ahead, and a stalled rung is left sooner. | 138 receipts a second on 100 machines. The slowest 1% wait 20 s in place of 23. | Holds |
| [filers-held-up](filers-held-up.md) | A quorum confirms an old receipt afresh. Transfers are compared with each other, and have no minimum rate. | An honest upload beside 500 cheats takes 66 s in a model, where 62 could stop it for hours. | In part. See [signed-seats](signed-seats.md) |
| [signed-seats](signed-seats.md) | Filers number their revisions and name their night. A signed root proves each seat once the night has ended. | No rerun undoes a correction, and any one member proves a seat. Four mechanisms went. | In part |
| [queries](queries.md) | A job names its nights' digests and ranges, and labels are matched at the start. All that depends on a missing night becomes a constant. | A second question needs no book, and a missing night opens nothing. | Holds |
| [readers-and-reports](readers-and-reports.md) | Readers are an axis of the job, and fetch from the archive. The seats' root names a salted report. | A supervisor needs no node, and 200,000 alerts take a filer 25 kB. | Holds |

## The stock

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [stock-in-a-ring](stock-in-a-ring.md) | Every item is made in one stage of reduction, even with four factors. | A lot takes five trips through the log. | In part. See [pacing-the-stock](pacing-the-stock.md) |
| [dealt-masks](dealt-masks.md) | Kings' answers are masked by dealt zeros, and no longer by pairwise streams. | A lone liar spoils no slice, for 41 MB a night. With other changes, a night with 33 faults took 66 s in place of 106. | In part. See [spoilt-lots](spoilt-lots.md) |
| [spoilt-lots](spoilt-lots.md) | Holders expose a dealing whose seed is kept back, and a thinly spoilt lot is burnt. | Liars are named once. Later nights take about as long as healthy ones. | Holds |
| [small-lots](small-lots.md) | After a burn, what is lacking is made in eight lots. | Among 16, no time in a small night, and 30% of the bytes in a larger one. | Holds |
| [refills](refills.md) | A full stock stays until the new one is full. | A cut-off in that time waits 5 to 7 s in place of 19, among 13. | Holds |
| [second-rounds](second-rounds.md) | The lots that make up for absent dealers open as soon as the shortfall can be foreseen. | A night with 33 liars that withhold their acks took 40 s in place of 44, and 36 with later changes. | Holds |
| [pacing-the-stock](pacing-the-stock.md) | Dealing is paced by the link, and a lot does without its last dealers and kings. | Pacing alone gained nothing. With the transport's changes, thin banks' receipts took 95 to 161 s in place of 132 to 287. | Holds |
| [slowest-machines](slowest-machines.md) | A trace showed that the stock waits for the slowest machines and links, and not for the engine. Threads get no priorities. | It led to [link-caps](link-caps.md) and [pacing-the-stock](pacing-the-stock.md). | In part. See [trips-in-a-flood](trips-in-a-flood.md) |
| [trips-in-a-flood](trips-in-a-flood.md) | A trace cleared the log of the stock's slow tail. Grades share a block, and two computations leave the last lot's path. A peer's pile of forks is bounded. | None that [three runs](night.md#the-third-release) show. 0.3 s or more was expected. | Holds |
| [last-seconds-of-the-stock](last-seconds-of-the-stock.md) | Fuller links made the night slower, so the transport stays as it was. The roll call is gone, grades fit in a block, and the dead are noticed during the seal. | About 0.3 s each, by the traces. | Holds |
| [attempts-and-audits](attempts-and-audits.md) | Lots belong to one session, only the newest attempt is served, and versions order corrections. | Simpler rules. Nothing was measured. | In part. See [dealt-masks](dealt-masks.md) and [spoilt-lots](spoilt-lots.md) |
| [resident-lots](resident-lots.md) | Up to 240 MiB of stock stays in memory, and is not written a second time. | A cold run of 100 banks on one disk took 377 s in place of 470. | Replaced by [asking-for-disk](asking-for-disk.md) |
| [overloaded-lots](overloaded-lots.md) | Two savings of a message delay were taken out again. | 256 banks on saturated machines filled their stock again. | Replaced by [dealt-masks](dealt-masks.md) |

## The evaluation

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [opening-and-reduction](opening-and-reduction.md) | Errors are located on private combinations of the rows, and blobs are coded in stripes. | Encoding a blob takes half the time. | In part. Its check and masks are gone |
| [openings](openings.md) | About t+1 senders send data, and the rest digests. A short step goes whole, in one hop. | 77 bytes a product in place of 136. One hop for short steps saved 1.1 s after the cut-off. | In part. See [steps-in-flight](steps-in-flight.md) |
| [lanes](lanes.md) | Each quarter of a wide product goes on without the others. | The yardstick takes 26.9 s after the cut-off, at 0.61 s a layer in place of 0.67. | Holds |
| [steps-in-flight](steps-in-flight.md) | Up to eight steps are in flight, in an order that the plan fixes. | A million cells at 4 banks took 4.9 s after the cut-off in place of 7.8. | In part. See [screens-and-their-stock](screens-and-their-stock.md) |
| [cold-sessions](cold-sessions.md) | A cold session keeps only its newest 32 checkpoints. | A further million cells takes 0.7 GiB of disk in place of 4.7. | Holds. It keeps fewer if they span over 1 GiB of stock |
| [cold-dealers](cold-dealers.md) | A cold dealer at its cap on memory drops the shares that it has sent. | A slow simulated night misses its limit in one run of eight, where it missed it in six. | Holds |
| [cold-windows](cold-windows.md) | A job can name its window, and the first is planned for a quorum of dealers. | Twice the window saved an eighth, in one pair of runs. | Holds |
| [screens](screens.md) | In a cold session a gate runs only where opened flags call for it. `concentrated` can have a floor. | Seven banks send half as much for a register of 40,000 groups, and a quarter with a floor. | In part. See [screens-and-their-stock](screens-and-their-stock.md) |
| [screens-and-their-stock](screens-and-their-stock.md) | A screen has a longer head start than those inside it. One with stock goes first, and four small steps are in flight. | 26 rounds in place of 32, and no lot after the cut-off for most registers (calculated). | Holds |
| [bytes-of-the-register](bytes-of-the-register.md) | A cold plan spends layers to save bytes: a deep window, narrow leaves, and the groups' nets from the cells'. | The register's night sends a quarter less, by an estimate that now counts every kind of message. | Holds |
| [annex](annex.md) | A reader's outputs are opened after the result, under streams that it can check and replace by itself. | An offline reader bears t false dealers, with a part of 3.4 MB in place of 108. | Holds |
| [kept-bases](kept-bases.md) | A kept array is a base that the annex opens, and an empty fold takes it to the next epoch. | A second question needs no new books. | In part |
| [former-bases](former-bases.md) | A kept night's base is carried across a switch until it has crossed. | A slow member costs no kept night, and delays no switch. | Holds |
| [review-of-kept-values](review-of-kept-values.md) | A reviewer read kept values, the window gate and the check of lots. | Four finds, none a wrong answer or a leak. | Holds |
| [footprint](footprint.md) | A job's memory, disk and bytes are estimated from its plan. | A node refuses what it cannot afford. Memory is mostly right to within a third, for a night without faults. | Holds |
| [disk-budget](disk-budget.md) | The ledger keeps all nights within one disk budget. | A sealed night always has disk. Standing aside and the reserve are gone. | In part |
| [room-to-keep](room-to-keep.md) | The ledger decides at its opening whether a night has room to keep. | No kept night is evicted. | Holds |
| [resting-sessions](resting-sessions.md) | Turns pass over parked nights in which nothing is under way. | A thousand cost a later night 0.2 s of CPU, where 400 cost 1.7 s. | Holds |

## The log

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [log-commit-rule](log-commit-rule.md) | Most slots are decided without the coin, and the order waits only for the quickest quorum. | A seal takes 0.91 s, against a floor of 0.85 (simulated). | In part. See [log-fates](log-fates.md) |
| [log-fates](log-fates.md) | A skip is voted on and certified like a block. | With a forker and two deaths, a seal takes 1.3 s in place of 4.0 (simulated). | Holds |
| [log-encoding](log-encoding.md) | A block names its parents by their lags and one hash. | An empty block has under 300 bytes, where its parents' digests would take 3,200. | In part. See [log-slow-members](log-slow-members.md) |
| [log-slow-members](log-slow-members.md) | A member that cannot keep up skips from snapshot to snapshot, and votes by parcels. Rounds and restarts are cheaper among 256. | A bank with a third of the processor that its log needs has a receipt in 7 s, where it had none after 45. | Holds |
| [log-founding](log-founding.md) | A throwaway log makes the coin's key. | Founding needs only a quorum, and no dealer. | In part |
| [coin-in-the-lasting-state](coin-in-the-lasting-state.md) | The old ledger fixes the key of the next log's coin. | No night waits for a founding after a change. | Holds |
| [log-private-chains](log-private-chains.md) | Blocks are small, and long votes travel in parcels. A party avoids blocks with a late history. | Under that attack a vote takes 1.6 s in place of 805 (simulated). | Holds |
| [log-patient-liars](log-patient-liars.md) | Each author has a ration of bytes, and a laggard fetches from many peers at once. | A liar adds 5 KiB to a round in place of 160 kB. Far laggards catch up. | Holds |
| [fences](fences.md) | A start voids its lost blocks with a fence, and fetches results meanwhile. | A restarted bank has its result in 2 s in place of 11, among 16. | Holds |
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
| [packet-trains](packet-trains.md) | The sounding is timed, and repeated before a night. | A night on 10 Mbit/s loses under 5% of its packets, where it lost up to 35%. | Holds |
| [one-port](one-port.md) | A call names its roster in its first connection id. | A change of roster needs no further port. | Holds |
| [tunnels](tunnels.md) | Links go over TCP, through doors, proxies and gateways, for banks without UDP. | A bank needs no open port on its node's host. The entry says why budgets fell behind gateways. | Holds |
| [runs-of-losses](runs-of-losses.md) | A path's own runs of losses are no congestion, and parity outlasts them. A crawling uplink is learnt afresh. | Seven banks' night with bursts takes 19 to 23 s, where it took over 130. | Holds |
| [stalls](stalls.md) | A link tells a host's stalls from a narrow path. | A host that loses half of its time delivers 72 to 99 of 200 Mbit/s, where it delivered 4 to 6. | Holds. Thin links still sink |
| [gateways-at-once](gateways-at-once.md) | Each gateway is a local address of the node, and all are in use. | A rolling restart leaves six of six links, where it left none. | Holds |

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
| [sealed-records](sealed-records.md) | Every member holds every bank's signed records, sealed to a key that is off its host. | A lost disk loses no order, proof, position or private output. | In part |
| [what-a-record-promises](what-a-record-promises.md) | Nothing that needs a record succeeds without it, and one record names the recovery key. | No receipt, order or reseal rests on one disk. | Holds |
| [copies](copies.md) | Every member holds encrypted copies of the results that few hold. | Old results and readers' parts outlast changes of members. | Holds |
| [early-seal](early-seal.md) | Members vote to seal one trip before a timed cut-off, which counts while no book is pending. | 1.1 s less after the cut-off. | In part. See [faulty-nights](faulty-nights.md) |
| [faulty-nights](faulty-nights.md) | The early seal passes a dead or lying bank's book, and steps take more spare senders after faults. | The seal of a night with such a book comes about a second sooner. | In part |
| [signing-ahead](signing-ahead.md) | The log orders a member's right to sign while the last layers run. | 0.8 s less, from a job's second night on. | Replaced |
| [acting-ahead](acting-ahead.md) | Members sign only what the ledger has chosen, and give no book up early. | Any quorum can reach a verdict. It costs 0.6 s among 16 banks. | In part |
| [warrants](warrants.md) | A member signs ahead of the log only with t+1 testimonies that let all others finish, and polls after every start. | 0.66 s less after the cut-off among 31 banks, and 1.1 s with faults. | Holds |
| [named-endings](named-endings.md) | A cut-off or an ending names the revision that it means. | No rerun acts on a later decision. | Holds |
| [series-rule](series-rule.md) | Tables carry their declarations, and reviews end with their terms. | No night runs on tables that were given for other terms. | Holds |
| [records-floor](records-floor.md) | After a rotation a bank signs its records again, and raises a floor. | A retired key replaces no record. | Holds |
| [orders-in-the-engine](orders-in-the-engine.md) | The standing order is a task of the engine, and the simulator runs it. | Its rules are searched under faults. It cost 960 lines. | Holds |
| [one-entry-for-each-night](one-entry-for-each-night.md) | A night's name, its crossing of a switch and its extension are one entry with a phase. | Three collections cannot disagree. Six others stay apart. | Holds |
| [carried-nights](carried-nights.md) | The ledger notes the nights that a switch drops. | They keep their terms, reads and room. | Holds |
| [stuck-sessions](stuck-sessions.md) | A night without books is parked, and a quorum can abandon a sealed one. | Holidays block no later night. | In part |
| [late-sessions](late-sessions.md) | A late session waits five minutes for the remaining books. A quorum can move a cut-off. | A feed that is late everywhere no longer shuts out t banks. | Holds |
| [forgotten-words](forgotten-words.md) | A restored node refuses to abandon. Cancelling and approving a roster can be taken back. | Restores no longer give one session two verdicts, but for one stated case. | In part |
| [roster-changes](roster-changes.md) | The next roster is founded while the old one serves. | A change needs only a quorum, and a member that was away follows by itself. | In part. See [identity-across-rosters](identity-across-rosters.md) |
| [epochs](epochs.md) | Names and decisions cross a change of roster by one digest, and the change may name a time. | No vote is lost, and no cap on sessions or words is left. | Holds |
| [identity-across-rosters](identity-across-rosters.md) | A book is known by its input's digest, and the next roster recalls the names of ended sessions. | Reports and receipts are right after a handover or a restore. | In part |
| [results-and-archive](results-and-archive.md) | The engine writes results straight into the archive, which outlives a roster. | A member that was away loses no result, and fetches up to 32 at a time. | In part. See [identity-across-rosters](identity-across-rosters.md) |
| [staged-upgrades](staged-upgrades.md) | Banks stage the next release when they like, test it together, and the old ledger chooses. | No flag day after 0.4.0, and a binary that fails changes nothing. | Holds |
| [upgrade](upgrade.md) | An upgrade is a handover to the same cards. | No old vote is replayed. | Only in the converter. See [old-releases](old-releases.md) |
| [upgrade-path](upgrade-path.md) | Every release upgrades that way, on a copy of the archive. | A changed rule loses no night, and a lone bank can go back. | Only in the converter. See [old-releases](old-releases.md) |
| [reading-the-old-ledger](reading-the-old-ledger.md) | An upgrade reads the last snapshot and the bank's own votes since, and orders no block again. | A restored order or token is not taken for one in force, once the old node has caught up. | Only in the converter. See [old-releases](old-releases.md) |
| [daily-terms](daily-terms.md) | A follower takes only harmless changes on one member's word, and any other on t+1 members'. | The catalogue can change daily, and no one member can regroup cells. | Replaced |
| [series-in-the-ledger](series-in-the-ledger.md) | The ledger has each series' publications, reviews and version. A night's version is fixed before any order approves it. | One command a day from a secretariat, and no fallback. | Holds |
| [one-clock](one-clock.md) | The process has one clock, which doubts a jump. | A wrong clock erases no result, and approves no later night. | Holds |
| [old-releases](old-releases.md) | Release 6's binary converts all older folders, and release 7 takes only release 6's. | About 4,100 fewer lines outside tests, and no flag day, import, trial or hold. | Holds |
| [switch-gate](switch-gate.md) | A member withholds its vote for a switch in a state that the next release cannot take over. | Four known issues ended. A dead member holds the switch up while a night is kept. | In part. See [release-8-switch](release-8-switch.md) |
| [release-8-switch](release-8-switch.md) | A package has releases 5 to 8, kept nights' shares stay readable, and the test run tries a night's true size. | No dead bank holds up the switch. | Holds |
| [empty-nights](empty-nights.md) | A night that nobody files for is passed over, and then lapses. | It leaves no alert on. | Holds |
| [filers-daily-job](filers-daily-job.md) | Members sign bulletins, from which a filer learns today's night and the listeners. | A filer's night is one command, with no name or address. | Holds |
| [final-answers](final-answers.md) | One layer doubts the refusals of a node that is catching up. | A new route is covered by default. | Holds |
| [nights-keep-their-own](nights-keep-their-own.md) | The ledger keeps missed nights, past holidays and each night's publication. | Fixes inside each node had made banks approve different terms. | Holds |
| [resolving-an-order](resolving-an-order.md) | An order is resolved once, and digests bind the answer to it. | What is stored is what was shown. | Holds |

## The node: threads, disk and memory

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [records-of-long-catalogues](records-of-long-catalogues.md) | Of more than 4,096 groups, records have only the breached ones. | Records no longer grow with banks times groups. | Holds |
| [age](age.md) | Records are listed, fetched and put back many at a time, and a night looks only at what has changed. | A restore is no longer bound by round trips. A start still grows with age. | Holds |
| [owner-and-tokens](owner-and-tokens.md) | The owner is a socket's peer. A token needs the disk and the ledger, and a port speaks TLS. | No restore revives a token, and no secret goes to whoever takes a port. | Holds |
| [node-threads](node-threads.md) | The log and the engine each have a thread and a disk. The status is a copy. | The status takes 11 ms at the 99th percentile, where a query takes 202. | In part. See [disk-thread](disk-thread.md) |
| [disk-thread](disk-thread.md) | The engine's disk syncs on a thread of its own, and releases each turn afterwards. Writes go through the page cache. | 1.3 to 3.3 s of CPU leave the engine's thread. On fast disks a night is no shorter. | Holds |
| [store](store.md) | Keys lie in redb, and large or secret values in one pack for each commit. | 200 values of 100 kB take 18 ms in place of 90, and removed shares leave the file. | Holds |
| [tables](tables.md) | Each table has a type and a version, and golden files pin its layout. | A value that does not decode stops the node, where it was read as absent. | Holds |
| [engine-cpu](engine-cpu.md) | Turns skip decided lots, and dealings are checked in stripes. | A product costs the same at any volume. | In part. Its profiles are of the first release |
| [allocator](allocator.md) | mimalloc, at first with a long delay before it purged. | 15% less CPU in a night without stock, and nothing in one with it. | Replaced by [buffer-pool](buffer-pool.md) |
| [buffer-pool](buffer-pool.md) | Large blocks come from one pool, and small ones from the system's allocator. | 2.3 s less CPU a night. The pool saved no memory, but dropping mimalloc saved 57 MiB. | Holds |
| [wiping](wiping.md) | The allocator zeroes every block that is freed. | No figure stays in memory after a night, for 2% of its CPU. | Holds |
| [readers](readers.md) | A part of a result is rendered once, and its readers share it. | 64 readers take a node to about 2 GiB, where eight took it past 4. | Holds |
| [weighing-before-decoding](weighing-before-decoding.md) | A node counts a job's labels in its encoding, and refuses what its memory cannot hold. | A node of 512 MiB outlives terms of 4,000,000 labels. | Holds |
| [asking-for-disk](asking-for-disk.md) | Lots are taken as they fit, and a write waits on a full disk. | A cold night of 800,000 cells peaked at 2,851 MiB in place of over 4,399. | Holds |
| [counting-the-disk](counting-the-disk.md) | The ledger counts what a night's stock takes, and a lot names whom each dealer must seed. | Liars cannot push a night past its charge. A register's night asks for 20.9 GiB in place of 18. | Holds |
| [sharing-the-spare-disk](sharing-the-spare-disk.md) | Each bank's records and deposits get a share of the spare disk. | By reasoning, t liars take at most three quarters of it. | Holds |
| [mending-damage](mending-damage.md) | A table's type says whether its damage is mended, and the archive's index has a mirror. | One bad byte seldom stops a node. | Holds |

## Files, reports and approval

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [reading-files](reading-files.md) | The reader guesses only what can be read one way, and refuses the rest. | No misread in 189 variants of three files. 200,000 rows take 0.09 s. | In part. See [typed-cells](typed-cells.md) |
| [typed-cells](typed-cells.md) | A workbook's cells keep their types, and a column of sides is noticed. | Eleven kinds of file no longer give a wrong sum in silence. | In part. See [layouts](layouts.md) |
| [unusual-books](unusual-books.md) | A node refuses a book that is unlike its last counted one. | A slip of units no longer gives a book away. | Replaced by [layouts](layouts.md), but for what a bank is told |
| [layouts](layouts.md) | Every other column has a role, and an unattended job declares its currency and size. | No guess decides a night, and no book is compared with an earlier one. | In part |
| [faults-that-a-file-shows](faults-that-a-file-shows.md) | A book whose own rows show a subtotal, a doubled sign or a split number is refused. | Such a file needs no control totals to be caught. | Holds |
| [bounds-on-parquet](bounds-on-parquet.md) | The sizes that a Parquet file claims are bounded before the library reads it. | No small file takes a node down. | Holds |
| [daily-job](daily-job.md) | `night` keeps no state but a key, and "not yet" has a code of its own. | One command, which may be run again at any point. | Holds |
| [outsiders-wheel](outsiders-wheel.md) | Python runs a small second binary, and sends frames through a pipe. | A filer needs no Rust and none of the node's code. | Holds |
| [members-report](members-report.md) | The node keeps a copy of the book until the result comes, and then only the report's rows. | Each bank sees its own part in a breach. A summary takes 0.02 s in place of 1.3. | In part |
| [no-false-comfort](no-false-comfort.md) | Each report passes on its unconfirmed breaches, and warns of what no result records. | No absence or regrouping cures a breach. | Holds |
| [approval-summary](approval-summary.md) | The summary tracks whether a program treats all banks alike. | It warns of a program that publishes one bank's input. | Holds |
| [subtotals](subtotals.md) | A subtotal is found by its digits in any run of rows, and weighed against chance. A row with its own id is none. | Of books with subtotals in cents for each desk, none is read, where all were. | Holds |
| [pinned-layouts](pinned-layouts.md) | A layout pins its sample's shape. Folders are columns, and currencies come from ISO 4217. | Three kinds of wrong answer ended. The reader grew by 1,500 lines, and did not shrink. | Holds |
| [book-record-and-verdict](book-record-and-verdict.md) | Each book has one record and one verdict. | A resent book keeps its layout. The code grew by 620 lines. | Holds |
| [unsafe-defaults](unsafe-defaults.md) | Five defaults that warned now refuse. | No unattended job passes over those warnings. | Holds |
| [control](control.md) | A policy, two persons and a signed audit log, all local to a node. | No one token gives a bank's vote. | Holds |
| [long-reports](long-reports.md) | A report saves only its breaches, workbooks are written directly and shared, and a test run shortens its night. | A page of a million groups takes 0.6 s, and 64 workbooks 1.4 s in place of 238. | Holds |
| [shared-chunks](shared-chunks.md) | The archive's long values share their chunks, and members keep an order's long tables once. | A night no longer stores its catalogue again, and a fixed register needs no publisher. | Holds |
| [deposits](deposits.md) | A bank states its long tables' length in the log, and their holders cross into the next roster. | Restores after a change of roster lose no order, and a liar's tables take 1 GiB in place of 2. | Holds |
| [guards-for-secret-keys](guards-for-secret-keys.md) | Each axis says whether a field could be its label, and a key that was respelled is refused. | Of 4,000 lists in cents with a total, one is read, where all were. | Holds |
| [cleaning-of-keys](cleaning-of-keys.md) | Keys are cleaned by Unicode's case folding, and the terms and the result name the cleaning. | Names match their capitals in every script, and ordinary keys keep their numbers. | Holds |
| [lasting-names](lasting-names.md) | A layout pins all of a name but its dates and totals. | Another column or sheet is refused. | Holds |
| [meant-layouts](meant-layouts.md) | A book is filed only if all layouts that its sender may have meant agree. | One rule in place of many cases. | Holds |
| [jobs-across-midnight](jobs-across-midnight.md) | A daily job's locked folder knows its night, and no night settles a filer's floor. | A retry stays with its night. | Holds |
| [consent-rule](consent-rule.md) | Whether an output needs consent follows from the program's text. | No table can change the verdict. | Holds |

## Testing

| Entry | Decided | Gained | Today |
| --- | --- | --- | --- |
| [simulator](simulator.md) | The real log and engine run in virtual time, under seeded faults. | It found a stranded lot and three causes of slow nights. Its seeds caught 18 of 20 planted faults. | Holds |
| [fault-checks](fault-checks.md) | A checker judges only what clients saw, with its own arithmetic. | It found two faults in the handover that lost results or receipts. Its last run on 17 machines was clean. | Holds |
| [history-of-release-7](history-of-release-7.md) | The history check gains release 7's features, and fails a run whose planned events were rare. | No promise broke, also through real power losses. Two plans were too small for their feature, which the new count caught. | Holds |
| [freezing-release-7](freezing-release-7.md) | Five recorded cases hold what release 7 newly stores, and tests open them from the freeze on. | They take 6.8 MB. The audit log and the settings got fuzz targets. | Holds |
| [outsiders-checks](outsiders-checks.md) | The checker also records readers, reports, a publisher, queries and a staged upgrade. | Each new check fails on a forged record. | Holds |
| [differential-test](differential-test.md) | Random programs are compared with an evaluator that follows the manual. | It found a flaw in a proof that other tests had missed. | Holds |
| [manual](manual.md) | The manual has five parts. Its guides have one task each, and five reference pages are generated. | Start, concepts and guides have about 10,500 words, where an operator's path alone had 19,700. | Holds |
| [secret-seeds](secret-seeds.md) | A secret seed is a type that only entropy can make. | All 23 planted faults are caught, where 15 were. | Holds |
| [lab-fault-timing](lab-fault-timing.md) | A wrapper round the engine strikes each fault at its moment. | Faults fire however short the night is. | Holds |
| [lab-hosts](lab-hosts.md) | Every host runs the same command, and they share only facts. | One driver serves one machine and a hundred. | In part. See [one-driver](one-driver.md) |
| [one-driver](one-driver.md) | The lab and the history recorder share their faults, client and filing, and differ in when each step is due. | The lab sees a node that forgets. It is no less code. The lab's check of 2,000 filers takes 7 s in place of 70. | Holds |
| [names-and-old-data](names-and-old-data.md) | Old data is converted once, unless it is signed or a user holds it. Words that users see keep their names. | A test keeps earlier releases out of today's code. | Holds |
| [rigs-and-names](rigs-and-names.md) | No two types of a crate share a name. The rigs share their steps, and no test went without a successor. | Of the review's five steps, only the first removed lines. A node's start is most of the process tests' cost. | Holds |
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
| [review-of-0-6-1](review-of-0-6-1.md) | Tests and limits that changed in 0.6.1 | Five tests were weaker, and three limits are bugs. | Two tests are strict again. The rest is open |
| [contradictions-in-the-manual](contradictions-in-the-manual.md) | The 36 places where pages of 0.6.0's manual disagreed | Five promises were too strong, and eight pages were loose. | The pages are mended. Nobody else has read the verdicts |
| [review-of-release-5-tests](review-of-release-5-tests.md) | Tests that were changed for 0.4.0, and the history check with 17 members | Seven tests were weakened or lost, and none hid a bug. Two stories no longer hold. The check fails on 0.3.0, and found a token that was refused for good as its disk failed. | The seven are strict again, and the refusal is fixed |
| [review-of-release-6-tests](review-of-release-6-tests.md) | Tests that were changed late for 0.4.0, and for 0.5.0 | Several checks and excuses had outlived their causes. | Most are mended, and the entry names the rest |
| [review-of-release-7](review-of-release-7.md) | The first changes for 0.6.0, and the tests that changed with them | A bank that had left under release 5 could not start release 7. | Fixed, and the entry names what to watch |
| [review-of-secret-keys](review-of-secret-keys.md) | The reader of keys, their endpoints and the quieter summary, and `recover` when it is killed | Several flags could spell a figure out with no warning, some floats became other keys, and a client called Total shut a book out. | Fixed |
| [review-of-networks](review-of-networks.md) | Tunnels, gateways, proxies, balancers and runs of losses | Liars could stall an honest relay, `doctor` did not ask for doors, and the security review promised too much of a proxy. | Fixed |
| [review-of-the-reserve](review-of-the-reserve.md) | Repairs in stages, shared blobs, the borrowed window, orders' deposits, the check of publications and the item `Parity` | No wrong answer or leak. A liar could keep a lone order from becoming secure, and deposits are loosely bounded. | All are [fixed](deposits.md) |
| [review-of-the-last-tests](review-of-the-last-tests.md) | The last changed tests, the audit log's notes, the routes that read, and filers at a gateway and on the uplink | No bug in the product. One test depended on real time, and two had gained a retry. | Those are mended, and the entry names what is milder |
| [review-of-the-last-changes](review-of-the-last-changes.md) | Deposits, the cheaper secret keys, admission, tunnels, the block that waits and restless members | No wrong answer or leak. Liars' unfinished answers could keep a member from a deposit, and fill its memory. | Fixed, and the entry names what remains |
| [test-of-encrypted-books](test-of-encrypted-books.md) | Encrypted books on 16 real nodes, with faults, backups and the switch from 0.5.0 | Every night was exact. A folder of 0.5.0 lacked `filer night` after the switch. | The entry names what was not tried |
| [test-of-release-7](test-of-release-7.md) | The manual's first tasks, and seven real nodes with liars, a publisher, filers, a reader, lost disks, new rosters and the switch from 0.5.0 | Every result was exact. A night that no bank had approved by its cut-off never opened. | The manual now says so, and the entry names what was not tried |
| [test-of-the-register](test-of-the-register.md) | The bounds of long books, and two series of a register on four real nodes | Every night was exact, as were those of a second test at the full size. The reserved disk failed in three ways. | Two are fixed, and the third is known issue 169 |
| [test-of-warrants-and-orders](test-of-warrants-and-orders.md) | Votes to abandon that race the result, standing orders, shared catalogues, long books and filers through a gateway, on real nodes with faults | Every night had one verdict, and every result was exact. The audit log says that a refused vote took effect. | The audit line is not fixed, and the entry names what was not tried |
| [planted-leaks](planted-leaks.md) | The whole protocol again, and its privacy tests | No flaw for t parties. Half of 32 planted leaks passed the privacy tests, and a backup could pass for a restart. | Fixed |
| [round-of-0-6-1](round-of-0-6-1.md) | What 0.6.1 mends and leaves open, and what its testers found | |
| [round-of-0-7-0](round-of-0-7-0.md) | What 0.7.0 mends and leaves open, and what its testers found | |

## Measurements

| Entry | Subject | Today |
| --- | --- | --- |
| [night](night.md) | The default night on 100 machines, change by change, beside its floors | [Performance](../docs/reference/performance.md) has the current figures |
| [cost-of-bookkeeping](cost-of-bookkeeping.md) | Revisions, decisions, epochs, seats and records together: a tenth more CPU, and no time after the cut-off | A record |
| [small-books-measured](small-books-measured.md) | The new proof, packing, fewer hops and the fence together, on one machine | [Performance](../docs/reference/performance.md) has the current figures |
| [side-by-side](side-by-side.md) | The cheaper proof and the six hops were timed in turn with the code before them: 12 to 27% less CPU, and 8% more bytes with filers. The late fixes of 0.4.0 changed little but memory | A record |
| [three-releases](three-releases.md) | Release 7 was timed in turn with 0.5.0 and with the first release. Against 0.5.0, results come 16 to 34% sooner after the cut-off, and a register's night sends 63% less | A record |
| [first-release](first-release.md) | The first release's figures | A record |
| [figures-of-release-7](figures-of-release-7.md) | Version 0.6.0 on 100 machines, run by run | A record |
| [slow-hosts-at-scale](slow-hosts-at-scale.md) | Versions 0.6.1 and 0.7.0 beside stalled hosts, on 25 and 100 machines | A record |
| [final-figures](final-figures.md) | Version 0.4.0 on 100 machines, run by run | A record |
| [earlier-figures](earlier-figures.md) | Liars, jitter, cold sessions and MP-SPDZ, with versions 0.2.0 and 0.3.0 | A record |
| [peers](peers.md) | Side by side with Velox and MP-SPDZ: 2.8 to 5.5 times their rate of multiplication | Measured with the first release only |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of the two nights among 100 machines, beside the limits of the hardware | |

## Bugs

Single bugs have [an index of their own](bugs/README.md).
