# Checking the promises from outside

## The problem

The lab checks a run from inside one process. It knows each bank's facts from a shared board, and its hosts
stop together if one fails. That cannot test power loss on every host at once, where the clients die too.
And it verifies receipts and certificates with the node's own code, so a mistake there would pass.

## Decisions

**A client is a fold over its own history.** It syncs each event before it acts on it, and all that it knows
is replayed from that file. So resuming after SIGKILL is no special case. Hosts have no side channel: a bank
calls the cut-off when all have filed, or 3 s after its own final receipt. That also makes slow banks'
corrections race with the seal: 22 of them came late in 30 nights, beside 674 receipts.

**A client is not forgiving.** The obvious client resubmits until it sees a result. It would hide a node that
forgot an approval or a receipted book. This one repeats nothing that was acknowledged, unless it knows that
the disk was lost, and any refusal but `closed` or `unavailable` is a breach.

**Which book was counted?** A certificate names a dealing's digest, and only a receipt ties that to a book.
A correction can be accepted while its client is dead, and then has no receipt.

| Option | Why not, or why |
| --- | --- |
| Try every combination of the books without receipts | Exponential in the banks, and at level `alerts` two drafts can give the same result. Not built. |
| Have the node say | Then the node checks itself. |
| A program that reveals a tag, as the simulator has | It is not the clearing job. |
| One cent in a cell of limit zero, for each book | Kept. The real job shows the counted book at every level, for 3n more cells. |

**The checker rebuilds what is signed.** It encodes its own integer result and hashes that, where it could have
hashed the outcome that the node served. So one comparison ties the quorum's signatures to the arithmetic.
The price is that a change of the signed formats must be made twice, which is the point.

**Books are recorded by hash.** They follow from the seed. With full results, a bank's history of 12 nights
of 10,000 cells compresses to 0.8 MB.

## What failed

One failure was the node's, and two were the rig's.

- *A stall named too few.* With three of four nodes down, the last named two of them, in 3 runs of 8. It listed
  the members missing from the log's round, and the third had sent its block before it died. In general the return
  of those named would not have ended the stall. The node now also names every member whose link is down, and 24
  runs of 24 pass.
- *Seed 112 stalled at n = 4.* I had planned one lost disk a night, and assumed that this kept within t = 1.
  But a bank's faults queue, so night 8's wipe struck 1.0 s before night 9's restore at another bank. Repair
  needs 2t+1 other holders, so the night stalled, with no wrong result. The recorder now waits for a free
  place among the t, and the same seed passes. Hosts cannot see each other's recoveries, so the checker also
  prints the most that were faulty at once.
- *Two of 16 recorders ran out of disk.* I gave each host 600 MB. With two nights of 10,000 cells open, a data
  folder reached 165 MiB between nights, and a restore holds three copies. The run was repeated with 2 GB and
  nothing else changed.

## Wrong guesses

- I expected a wiped node to be back in a few round trips. On the standard WAN it takes commands after 1 to 6 s,
  but has repaired its shares only after about 20 s, and took up to 99 s among other faults. That is the time for
  which it counts among the t.
- I expected the disk to level off fully. It grows by 27 KB a night at 1,000 cells, over 300 nights at n = 4,
  because every result is kept with its catalogue. Memory does level off: 145 to 217 MiB throughout.

## What the checker took on trust

A second reading listed the manual's promises afresh, and asked of each whether a record could show it.

| Trusted or ignored | Now |
| --- | --- |
| The proposal's digest was the node's word, so a certificate was never tied to the catalogue that the bank sent. | The checker rebuilds it. Only the clearing job's text is still the node's. |
| After a restart the client asked only for the names of results. | It asks again for every receipt and for the newest result. |
| A seal before the cut-off would have passed. | The client notes its call before it makes it, and a quorum must have called. This needs no clocks. |
| The map said that every check covered the reporting of lies. None did. | A dealer that was shown as convicted while a night was open must be absent from it, and reported by all. Other lies prove themselves only to some banks, and are left to the simulator. |
| Nothing tested that no figure is logged. | The logs are searched for two neighbouring figures. One alone could match a lot's number. |
| Only the clearing job ran: no deep circuit, no private output and no bundle. | Two nights in seven run a program with all three. |

**A replaced book can count.** I added a check that it does not, since the manual said that only a receipted book
counts. The filing code showed otherwise, and so did 4 of the 1,200 filings of the year's run: a draft's dealing
completed, a correction marked it `replaced`, and the correction came late. The ledger is right, because a complete
dealing must never be lost. The manual and the command's advice were wrong, and were changed. Since e200241 such a draft
gets its receipt before the correction shows as late, and the checker requires that.

Two more guesses were wrong.

- *That a submission's version is its receipt's.* Seed 202 at n = 7 seemed to lose a receipt. A wiped node had
  called a book version 1, found the ledger at 2, and dealt it as 3. The client now lists receipts by their own version.
- *That a program whose products share operands takes bundles.* My first one took none when cold or at 2 cells, and
  at 10,048 cells only 200,960 of its 2 million products were bundled. The second bundles 3.9 million. The report
  now lists the nights that took bundles, and a drill asserts it.

With the new checks, 20 seeds at n = 7, of 9 nights each with kills, pauses, cut-offs, lost disks and a liar, kept every
promise. So did four runs of 16 banks on one machine, each of 10 nights with power losses and partitions, in 411 to 477 s.
Sixteen separate machines then ran the check, with real power losses and partitions, after each late change to the product: 10 nights at 60ac96a,
12 at 988dec2, 12 at 41bf67e, 10 at 3b30f9e and 10 at b19bb02, each with its own seed. Every run kept every promise. All but the last had a convicted dealer,
and 11 or more partitions. A first try at b19bb02 was ended too early, and its records were incomplete.

## Power loss on one machine

SIGKILL keeps the page cache, so it tests no sync. Each host therefore got a network namespace and an ext4 image
on a loop device. To cut the power, its processes were killed, the image was copied while still mounted, and the
copy was mounted in its place. A file written without a sync just before was gone on all 16 hosts.

## Recorded runs of the first release

The checker found every promise kept. Each row gives the options of `new`. The first ran at commit `b19bb02`, on **16 separate machines** of
two cores each. The others ran at `2b030b6` on one machine, a shared 32-core AMD EPYC, with only the clearing job and without the checks `CutOff`,
`Convictions` and `Privacy`.

| Run | Options | Faults survived |
| --- | --- | --- |
| Separate machines | `--banks 16 --wan --nights 10 --overlap 2 --cells 10000 --seed 60 --faults kills,pauses,outages,disks,lies --hosts …` | 2 power losses on all machines and 2 on one, 3 partitions of which 1 was one-way, a paused machine, 30 kills, 30 pauses, 38 cut-offs, 10 lost disks, and 2 liars with 5 kinds of lie |
| A month | `--banks 16 --wan --nights 30 --cells 1000 --seed 1 --faults kills,pauses,outages,away` | 90 kills, 90 pauses and 141 cut-offs. One bank was away throughout, then fetched all 30 results in order |
| Wipes | `--banks 16 --wan --nights 2 --cells 1000 --seed 3 --faults wipes` | Every node wiped in turn, in each night |
| Stalls | `--banks 16 --wan --nights 2 --cells 1000 --seed 4 --faults stalls` | 6 nodes down at once, in each night. The other 10 named them |
| A year | `--banks 4 --nights 300 --cells 1000 --seed 5` | None |

A power loss killed the bank's node and client, and dropped their unsynced writes. All 16 machines lost power once just after their
receipts, and again 75 s later. The banks made 477 submissions, repeats included, and got 188 receipts. No dealer was convicted in this run, so
`Convictions` had nothing to test; earlier runs covered it.

Memory levels off. Over the month, the nightly peak of a node that never restarted stayed between 137 and
188 MiB. Over the year it averaged 208 MiB in the first hundred nights and 205 in the last.
The disk between nights grows with the results, which are kept for ever: 27 KB a night at 1,000 cells.

## More than one roster, and more than one ending

The second release promises parked, cancelled and abandoned sessions, a handover with n−t, and an upgrade. The
recorder knew one roster and manual cut-offs, and hosts still have no side channel.

| Need | Decision |
| --- | --- |
| One client for both releases | The node's own client reads only today's answers. The recorder now speaks the documented HTTP API itself, which also shows that a client of the first release keeps working. |
| A timed cut-off that all approve alike | Bank 0 chooses it. The others read it from their own nodes' status, as an operator would. |
| A roster that nobody sends | `new` makes every roster, and the newcomer is the last bank, so no other bank's place changes. |
| When to upgrade | Each bank does once it has the old release's last result. One that lacks a quorum of links for 30 s upgrades without it, and must get that result afterwards. |
| A session to abandon | Holding it would test only the vote. Racing the votes against the result tests that a place gets one verdict. On loopback the result wins, and on the WAN the votes do. |

### What the checker found

Runs on separate machines were clean. The two faults in the handover came from a dozen short runs of 5 and 8 banks on one machine,
where a roster lasts seconds and so faults often straddle its end.

- *A wiped member lost old results for good.* It was wiped under one roster, and followed the next handover before it had caught
  up. It then reported that it had caught up, without the results of the rosters before the one that it was wiped under. `Order` broke
  in seeds 101 and 110. It needs no race: stop a member after one handover, remove its `data/`, and start it after a second.
- *A cancelled session came back.* A member was down while a quorum cancelled a session and then handed over. On its return it
  approved that session again under the new roster, and dropped its receipts for it. `Durability` broke in seeds 100, 102, 105 and 111.
- *A full disk was reported as bad memory.* After a failed write, a read found no shares, and that halt was reported in place of the
  disk's error. `a_node_that_cannot_write_stops_and_loses_nothing` showed it once.

The first two were fixed in `4a13919` and `82dac18`, and all six seeds then passed unchanged, with 17 others. At `f50ceed`, 17 of 18 such runs
were clean. Seed 101 showed a smaller fault, since mended. A restored node that took commands, but had yet to fetch a finished timed
session's result, refused that session's approval as `invalid`, for its past cut-off. It now says `unavailable` until it has caught up, and then `closed`.

The rig had a fault too. A power loss restarted the recorder, which started its node at once, and so woke the bank that was to sleep
through the handover. In the first two batches below it slept through none of it, and through most of it. An absence now outlasts the recorder.
And seed 212 seemed to break `Order`: the client began its count for the next disk while the old node still answered, and so asked
it for its first result again. The node's answers were right.

### Runs on separate machines

Each batch ran three consortia at once on **17 machines** of four cores, with one bank of each on every machine. All have
`--banks 17 --wan --faults kills,pauses,outages,disks,lies`, and so two liars. Of the 18 nights, 10 are at the default level.

| Consortium | Other options |
| --- | --- |
| Rosters | `--nights 7 --overlap 3 --cells 2000 --upgrade 3 --handover 5`, and the fault `sleeper`. Its first three nights run under `2098ecb`. |
| Endings | `--nights 9 --overlap 2 --cells 10000 --timed 0,7 --parked 1 --cancelled 3 --abandoned 4,6` |
| Full size | `--nights 2 --cells 200000` |

A power loss killed the machine's nodes and clients, and dropped their unsynced writes.

| Product | Seeds | Faults from outside | Planned faults | Books sent, receipted | Outcome |
| --- | --- | --- | --- | --- | --- |
| `d07eef8` | 70 to 72 | 3 power losses of all machines, the last after the final result, and 2 of one; 4 partitions; a paused machine | 55 kills, 54 pauses, 86 cut-offs, 8 wipes, 7 restores | 853, 368 | Every promise kept, in 298 s |
| `d07eef8` | 80 to 82 | 8 power losses of all machines; 7 partitions, 5 of them one-way; a paused machine | 55 kills, 54 pauses, 86 cut-offs, 8 wipes, 7 restores | 875, 346 | Every promise kept, in 274 s |
| `f50ceed` | 70 to 72 | As in the first row | The same | 847, 357 | Every promise kept, in 296 s |

In the last batch the sleeper was down from 88 s to 168 s, and the others changed roster at 124 s. It followed by itself and got every result.
One bank was stranded under the first release, and got its last result after upgrading. Of the two nights that the banks voted to abandon,
one was abandoned and one got its result. For a while 6 banks of that consortium were lying or recovering a disk, one more than t.

## A second reading, and the third release's promises

A model that wrote none of the checker read it, with the tests that had been changed after they failed.

| What the checker let pass | Now |
| --- | --- |
| A node could refuse a book as `closed` at any time, and so shut an honest bank out. Only the seal was tied to the cut-off, and for a manual one without regard to time. | No sign of an end may come before the call that makes a quorum, or before the cut-off in force. |
| A vote that the node had refused counted towards the quorum that cancels or abandons. | It does not. One without an answer still does. |
| Receipts and terms were verified only in nights with a result. | They are in every night. |
| The default level's rule came from the oracle, which changes together with the job. | The checker has its own, for each of the three releases. Its report says how many totals each night showed. |
| It could not rebuild the fingerprint of an upgrade to the third release, and no test runs an old binary. | It can. Recorded runs start from either old release. |

| Test | Judgement |
| --- | --- |
| The cold test, whose premise had gone from three times the kept checkpoints to two | Too weak: at twice, a node that erases only every second fragment stays under the bound. It runs a longer program at three times again, and catches that fault. |
| The two tests of a member that does no work, which hold a session where they had voted to abandon it | Right, since a vote no longer stops work. The first fails when the stale work is kept. The second passes with that fault, and checks only that the member rejoins. |
| The liar that ignores its victim's lag | Right. It changes only whom a liar seeds, which is the adversary's choice, and no assertion. |
| The client that asks nothing more of a node whose disk counts as lost | Right. That node is killed in the same step. |

Hosts still have no side channel, so each new course of a night is ordered by what a bank's own node shows.

- *A cancellation that is taken back* tests something only if all votes together are a quorum, and is safe only if those that
  stand never are. One more bank than there are liars votes, approves again, and only then files. The rest of a quorum vote once they
  see those books, and only voters call the cut-off.
- *An extension* would race with the seal, so all but t banks file only once it shows. Those t ask for a whole day, so a rule that took
  any time but the earliest would stall the run.
- *A late night* would wait five minutes for a liar that never files. So the banks call its cut-off once every honest one has filed.
- *Filers* run the real command, so a power loss also tests their own folders.

Two first guesses were wrong, all of them the checker's.

- That a used name is always refused as `closed`. Under a later roster it is `conflict`, and the manual promises only a refusal.
- That checking each receipt is enough. The first run's filers all sent a misnamed column and got none, and the check was clean. A run with
  filers now needs a receipt.

The runs showed three faults of the product's, and no wrong result.

A filer that came before its first night had opened got the exit code of a book that is too late. It is now told to try again.

A node that was wiped at a handover took commands 0.5 s before it had the earlier roster's results. In that time it accepted approvals
of five finished names (seed 309, at 8 banks). The checker calls that a breach of `Identity`.

A new member, and one that had slept through a cancellation, each accepted an approval of the
cancelled name, 0.1 to 0.2 s after they began to serve the next roster on the standard WAN. They take commands before the others' recalls are
ordered. The session cannot open, as every quorum has a member that saw it end. The check was relaxed for such nodes alone, which must now come to refuse.

### The third release on 17 machines

Four consortia ran 20 nights at `d32a053`, through five power losses on all machines and two on one, five partitions, lost disks, liars, a change of roster and both upgrades. No result was wrong, and
no receipt of a bank or a filer was lost. One promise was broken once: two filers were told that a night was closed, 70 s before its cut-off. Their member had restarted 6 s earlier. Its listener took
"the signatures that this session opened are not gathered yet" for "the session is over". It now asks the ledger, and tells the filer to wait.
The same run on `0cd823d`, with the same seeds and faults, kept every promise.

## The last check of the third release

### The checker, read again

The recorder had been rebuilt to share its client and its faults with the lab. A model that wrote none of the code read that change line by line. No check was dropped or
loosened. The recorder now takes four small types of a status from the node's crate, but the checker still shares no arithmetic, digest or signature code.

The filers' promises had grown meanwhile, and the checker had not.

| Gap | Now |
| --- | --- |
| It took a filer's receipt only from the night's own roster, and would have called a later roster's a breach. | It takes any later one's. |
| No filer asked anything once its night was over. | Each repeats its last book then, and under each later roster. That must succeed exactly if the result lists the book. Every second filer first loses its receipt, so the new roster must sign one. |
| No filer filed for a late or a cancelled night in the run on separate machines. | They do. For a late night they wait until it is late, and do not name it. |
| Banks closed a night 3 s after the filers fell quiet. A correction now takes longer, and both of a first trial's came too late. | They wait 8 s. In two runs with 34 filers, all 102 books of each got receipts. |

Every test that the map of promises named existed. The map lacked rows for most of what is promised to filers, followers and upgraders, and two promises had no test.
One is that a follower never takes another level or cut-off. The other is that a filer's receipt for an abandoned night is no success. Both held, and each new test fails on a planted fault.

### Rehearsals on one machine

These ran the four consortia of the run on separate machines, on loopback with the standard WAN. Every recorder and node was killed at once four times. That is no power loss, and there was no partition beyond the plans' cut-offs.

| Banks | Build | Seeds | Largest night | Outcome |
| --- | --- | --- | --- | --- |
| 8 | Debug, `bab4b40` with the new recorder | 90 to 93 | 10,000 cells | Every promise kept |
| 17 | Release, `4372d6e` | 90 to 93 | 10,000 cells | Every promise kept |
| 17 | Release, `4372d6e` | 100 to 103 | 200,000 cells | Every promise kept |

At 8 banks one night stood still for about seven minutes. Three banks had lost their disks within half a minute beside a liar, where t is 2, and two of them had dealt books that then lacked
the 2t+1 holders for a repair. That is beyond what is promised. The night had its result by the end of the run, and we did not establish what freed it. Eight banks leave no room for
faults that hosts cannot coordinate. With 17, no run passed t.

### Campaigns

All ran on the product of `a1a6f2e`, on a busy machine.

| Arguments of the simulator | Passed | Failed | Among what happened |
| --- | --- | --- | --- |
| `seeds liars --count 5000` | 5,000 | 0 | 934 convictions, 488 new attempts |
| `seeds all --handover --count 5000` | 5,000 | 0 | 2,500 foundings, 7,783 crashes in a write, 4,034 empty and 7,172 old disks |
| `seeds all --from 5000 --count 5000` | 5,000 | 0 | 7,592 crashes in a write, 4,114 empty and 7,168 old disks, 518 convictions |
| `seeds crashes --from 10000 --count 3000` | 3,000 | 0 | 4,800 crashes in a write, 3,352 empty and 5,761 old disks |
| `seeds crashes --from 300549 --count 1` | 1 | 0 | It ended 1,499 s after its last fault, of 1,800 |
| `writes` | 941 | 0 | |
| `seeds all --handover --from 702204 --count 1` | 0 | 1 | See below |

Ten minutes of each fuzz target found nothing. They made 5,865 runs of `engine`, 91,659 of `ledger`, 44,311 of `log`, 2.5 million of `parity`, 869,169 of `upload` and
587,437 of `language`. So `engine` was only lightly tried.

**One seed failed.** A trial at `bab4b40` ran 3,000 seeds of `all --handover` from 700,000, and 702204 broke the rule that an idle consortium falls silent within five minutes.
Its results and its handover were right. Two liars had each left a backlog of junk parcels, and the log made 16 rounds of 2.6 s for each pair of them.
It [no longer makes those rounds](rounds-for-rations.md), and the seed passes under the same limit.

## The check of the final code

A model that wrote none of the code made these runs on `374b8a2`.

### Campaigns on the final code

| Arguments of the simulator | Passed | Failed | Among what happened |
| --- | --- | --- | --- |
| `seeds liars --from 4100000 --count 5000` | 5,000 | 0 | 950 convictions, 536 new attempts |
| `seeds all --handover --from 4200000 --count 5000` | 5,000 | 0 | 2,500 foundings, 7,814 crashes in a write, 4,016 empty and 7,144 old disks |
| `seeds all --from 4300000 --count 5000` | 5,000 | 0 | 7,417 crashes in a write, 3,985 empty and 7,001 old disks, 555 convictions |
| `seeds filers --largest 10`, 10,000 seeds from 4,400,000 | 10,000 | 0 | 9,842 filers struck, 35,152 folds, 5,557 empty and 9,328 old disks |
| `writes` | 941 | 0 | |
| `seeds all --handover --from 702204 --count 1` | 1 | 0 | It had broken Quiet |
| `seeds filers --largest 10 --from 1003423 --count 1` | 1 | 0 | It had broken Quiet |
| `seeds crashes --from 300549 --count 1` | 1 | 0 | It still ends 1,499 s after its last fault, of 1,800 |

Ten minutes of each fuzz target, on a busy machine, found nothing. They made 4,964 runs of `engine`, 104,196 of `ledger`, 43,097 of `log`, 2.1 million of `parity`,
840,903 of `upload` and 605,093 of `language`. So `engine` was again only lightly tried.

### A rehearsal on one machine

Four consortia of 11 banks ran at once on loopback, with `--wan --faults kills,pauses,outages,disks,lies`. Every recorder and node was killed at once six times, the last two after the final result.
That is no power loss, and there was no partition beyond the plans' cut-offs. The checker found every promise kept in all 21 nights, which took 286 s.

| Consortium | Seed | Other options |
| --- | --- | --- |
| From `2098ecb` | 5100 | `--nights 6 --overlap 3 --cells 2000 --upgrade 2 --upgrade-from 1 --handover 4`, and the fault `sleeper` |
| From `5673f44` | 5101 | `--nights 4 --overlap 2 --cells 2000 --filers 22 --upgrade 1 --upgrade-from 2 --handover 2`, and the fault `sleeper` |
| Endings | 5102 | `--nights 9 --overlap 3 --cells 10000 --filers 11 --timed 0 --late 1 --parked 2 --reprieved 4 --abandoned 5,8 --extended 6 --cancelled 7` |
| Full size | 5103 | `--nights 2 --cells 200000 --filers 4` |

The plans added 44 kills, 42 pauses, 61 cut-offs, 9 wipes and 9 restores. Honest banks got 281 receipts, and filers 103.
For a while 4 banks of Endings were lying or recovering a disk, one more than t.

### On 17 machines

A second reader then found [a gap in the idle log](rounds-for-rations.md#a-gap-that-a-second-reader-reached). Its fix, `550b347`, is the last change of the product. The same four consortia ran on it with 17 banks each,
on **17 machines** of four cores, with seeds 120 to 123, and 34, 17 and 4 filers. The model that had planned the rehearsal wrote the plans and scripts. The fix's author started them.

All machines lost power six times, the last two after the final result, and single ones three times. Each loss dropped unsynced writes, as a canary file showed. There were five partitions, two of them one-way.
The plans added 65 kills, 63 pauses, 79 cut-offs, 9 wipes and 9 restores, and no consortium had more than t faulty banks at once.

**The checker found every promise kept in all 21 nights.** Banks got 447 receipts and filers 130. Of those, 311 and 96 were followed by a power loss on all machines before their night's verdict.
A dealer was convicted, so `Convictions` was tested. The plans do not aim at `Stalls`.

The campaigns ran again on `550b347`, and nothing failed: 5,000 seeds each of `liars` from 5,100,000, `all --handover` from 5,200,000 and `all` from 5,300,000, and 1,000 of `filers --largest 10` from 5,400,000.
`writes`, the three single seeds above and ten minutes of each fuzz target passed too. The README's tests and its demo passed in a fresh clone on two cores, one fix earlier.

## The checks of version 0.3.0

These ran on one machine, and were started by the model that led the fixes.

### 17 members, with power losses

Five consortia of 17 banks ran at once, with `--wan --faults kills,pauses,outages,disks,lies`. Their folders were on one ext4 image. A power loss shut that down without a flush and killed every
recorder and node, and a canary file showed that unsynced writes were dropped. The only partitions were the plans' cut-offs.

| Consortium | Other options |
| --- | --- |
| From `2098ecb` | `--nights 6 --overlap 3 --cells 2000 --upgrade 2 --upgrade-from 1 --handover 4`, and the fault `sleeper` |
| From `5673f44` | `--nights 4 --overlap 2 --cells 2000 --filers 34 --upgrade 1 --upgrade-from 2 --handover 2`, and `sleeper` |
| From `efc05e2` | `--nights 7 --overlap 2 --cells 2000 --filers 17 --upgrade 1 --upgrade-from 3 --handover 4`, and `sleeper` |
| Endings | `--nights 9 --overlap 3 --cells 10000 --filers 17 --timed 0 --late 1 --parked 2 --reprieved 4 --abandoned 5,8 --extended 6 --cancelled 7` |
| Full size | `--nights 2 --cells 200000 --filers 4` |

| Product | Seeds | Outcome |
| --- | --- | --- |
| `a45cb99` | 200 to 204 | The second did not start, for lack of that release's lab. The third had an earlier plan. It and Endings showed [two mistakes of the recorder's](bugs/tests-recorder-named-a-past-cut-off.md). All else was kept. |
| `54a443c` | 201 to 205 | Three power losses came in mid-run, and three after the last result. One node [called a right token wrong](bugs/access-unreadable-token-was-called-wrong.md) as its disk failed. All else was kept, in 28 nights. |

### The default night

`night --generate 200000 --banks 100` on `a45cb99`, once each, on an idle machine of 32 cores. The nodes shared those cores, so the times say little.

| Scenario | Honest results | In total | After the cut-off | The machine's memory |
| --- | --- | --- | --- | --- |
| `wan` | 100, all exact | 161 s | 9.0 s | 71 GB |
| `wan-faulty` | 83, all exact | 174 s | 9.2 s | 72 GB |
| `wan-crisis` | 85, all exact | 182 s | 9.9 s | 77 GB |

### The scripts of the first finds

On `34bc538`, 112 of the 132 held, and none showed its bug. The other 20 could not run, mostly as a step of theirs is now refused. A model that wrote none of the fixes refitted those, and on `2264152` each held with its
control. The changed ones still show their bugs on 0.2.0. One further case of one script is a known issue, and one control, which looks for a record in an index, did not run.

### Fuzzing

Ten minutes of each target on `54a443c` found nothing. The machine was very busy, so they made only 1,160 runs of `engine`, 6,108 of `job`, 18,867 of `log`, 47,140 of `ledger`, 353,426 of `upload`,
361,966 of `language` and 632,467 of `parity`.

### Campaigns of 0.3.0

These ran on the product of `54a443c`.

| Arguments of the simulator | Passed | Failed |
| --- | --- | --- |
| `seeds liars --from 6100000 --count 1500` | 1,500 | 0 |
| `seeds all --handover --from 6200000 --count 1500` | 1,500 | 0 |
| `seeds all --from 6300000 --count 1500` | 1,500 | 0 |
| `seeds restores --from 6500000 --count 1500` | We stopped it after 13 minutes | 6500437 and 6500691 |

Both failures reached the simulator's limit of two hours for a whole run. Each restores eight of 13 parties in turn, on links with delays of up to 7.5 s. The log was still making rounds, and the plot
had faults left to play. Every honest party had the result, but for one that was being restored. [Nothing had stalled](bugs/sim-restores-did-not-fit-the-limit.md): their 32 restores could not fit that limit.
