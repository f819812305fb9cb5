# The simulator

## Problem

A wrong result, a stall or a leak needs a rare order of events, which real processes seldom give and
never repeat. The simulator has to run the product's own code, try thousands of schedules, and
be able to fail. The last turned out to be the hard part: the protocol passed its first 4,800 seeds,
which said as much about the seeds as about the protocol.

## Choices

| Question | Chosen | Not built, and why |
| --- | --- | --- |
| Which log? | The real one, from a founded disk image for each n | An ideal log would skip the signatures, but restarts, snapshots and forks are where the two machines meet |
| Which submission did a result count? | Each book carries a tag, and the program reveals the tags | Rebuilding each input from the parties' disks would repeat the product's sharing code in its own checker |
| What is the right result? | A few lines of integer arithmetic | `Plan::evaluate` shares the compiler with the thing under test |
| Was a mask used twice? | Interpolate what honest parties sent. Secrets are small, so two values under one mask are close | Counting tape positions inside the engine trusts the engine's own books |
| When do faults strike? | At points of the ledger, plus a random time | Fixed times miss the phases, as a night takes from 10 s to over 30 minutes of virtual time |

A profile of 20 seeds put about half the time in curve25519 and a sixth in BLS, with nothing of the
simulator's own in the top 25. Caching signature checks would have needed a hook in the product, so the sizes are
weighted towards small n instead. One small night among four takes about 0.1 s.

## Can it fail?

Twenty bugs were planted, one at a time, in a throw-away copy of the protocol at 787eae8. Each got
400 seeds at n = 4. The table gives the first seed that failed.

| Planted bug | First draws | With themes and two more checks |
| --- | --- | --- |
| An audit reveals a good slice | 2 | |
| An input is exposed without a conviction | 2 | |
| A king forgets its product in a restart | 21 | |
| A dealing completes without dispersal | 8 | |
| One judge settles a complaint | 33 | |
| Requests are not repeated on a new link | 0 | |
| Stock is erased before a quorum has passed it | 6 | |
| Saved wires outlive the result | 0 | |
| Every step takes the first triples | 0 | |
| Laggards cannot replay | 3 | |
| One party's word ends a session | 2 | |
| No exposure | 21 | |
| t+1 votes make a checkpoint stable | 98 | |
| A conviction does not allow a new attempt | missed | 271 |
| One verdict decides a lot | missed | 67 |
| A stale backup undoes a correction (bug 1 below) | missed | 164 |
| Any backup undoes a correction | missed | 7 |
| A repair has no masks | missed | 4 |
| No disk loss is logged | missed | missed; one scripted test fails |
| No repair | missed | missed; three scripted tests fail |

Independent draws seldom line up three or four faults, so a seed may now draw a *theme* that does.
The last two bugs break no promise within t: a party that never catches up still counts among the t,
and the others finish without it.

## Bugs found in the protocol

The first three were suspected from reading the code, and shown by a scripted test before the fix in df86e55.

1. **A backup undid a receipted correction.** Versions only rise, but an empty disk starts them
   again. A backup from before the wipe held an unsent draft of version 2, the correction had been
   accepted as version 1, and restoring the backup replaced it. A submission now records the inputs
   that it replaces, and one from an earlier run yields to an accepted input that it never knew.
2. **A restored bank could not go back to its earlier figures.** Without a key, the node took them
   for a repeat of its backup's newest book and showed that receipt, while a later book counted.
3. **A wiped party reported `caught_up` without a result that it had voted delivered.** A quorum of
   such votes ends the session and erases all shares, so wiping nodes in turn could have lost a
   night for good.
4. **A king's lost product stranded its lot** (`all` 20115, found by a campaign). The king went back to a backup after the log had
   named its product. It had vouched for nothing, so it logged no loss and reported `caught_up`. Another king then died, which left
   fewer than t+1 slices and no cause for a new attempt. Such a product now counts as a loss.

## The slow seeds

A run must end within 30 virtual minutes of its last fault. Five seeds with 6 s of jitter did not, and the
rule was first loosened to 20 minutes without progress. The wait for silence went from 5 to 15 minutes, and the
last erasure check ran 30 s later. That hid three faults of the product, so the first rules are back.

Only the worst network matters here. Of seeds 0 to 5,999 of `liars` and of `all`, 469 have a delay, jitter and
turn that add up to 7 s or more. Seven of them failed, each with a cold night of 1,200 lanes.

We suspected the graces that grow with elapsed time. They were innocent. Seconds from the last fault to the end, at 729a5e3:

| Seed | As it was | Grace 0.1 s | Grace 10 s | Twice the window | After the fixes |
| --- | --- | --- | --- | --- | --- |
| `liars` 834 | 1,784 | 1,908 | 1,645 | 879 | 1,024 |
| `liars` 1984 | 2,594 | 2,586 | 2,837 | 1,463 | 1,478 |
| `liars` 5312 | 2,226 | 2,326 | 2,305 | 1,512 | 1,500 |
| `liars` 5864 | 2,232 | 2,275 | 2,330 | 1,349 | 1,581 |
| `all` 5400 | 2,776 | 2,877 | 3,102 | 1,392 | 1,432 |

The limit includes the 30 s of silence at the end. The last column, at 4a92556, also has other changes to dealings and the log.

1. **A cold session stopped and waited.** A lot takes six trips through the log, 180 to 390 s here, and a window
   was used up in two steps. A larger window would cost disk, so we looked for room that lay idle.
   - Wires were saved at every second checkpoint, so spent stock waited a stretch for its erasure. They are now
     saved at each, and the window reaches a stretch further. Alone, this left five of the seven failing.
   - A whole round of lots went on the last 19 of 2,413 triples. A rest of less than a lot is now made at once.
   - The last squares waited while the finished triples' room was empty. That room is now passed on.
   - The first window had no room for a stretch, as none had been measured. It now assumes one step.

   We did not build a window that grows while the session starves, since a cold session promises a fixed one.
   `lab circuit --banks 4 --multiplications 50000000 --layers 40 --cold --scenario wan`, side by side on an overloaded
   machine, took 105 s before and 99 s with the first three. Peak disk was 819 and 828 MiB, and memory 925 and 931 MiB.
2. **A slow log looked like a stall.** In `all` 2756 a tainted attempt with 1,981 of its triples made was replaced, since
   20 s is less than one trip through that log. The wait is now at least eight trips. With that and the first window's room,
   the seed went from 1,772 to 1,025 s.
3. **Figures outlived the delivery by one turn.** They are now erased in the same commit, and checked at every poll.
   With the old order, that check fails 14 of 30 honest seeds.

Three seeds still failed, of the 952 on such a network among the first 12,000 of each mix: `liars` 3860, 11581 and 11628, after
1,811, 1,911 and 2,034 s. Each runs two or three nights in turn, one of them cold with 2,400 wide triples.
The seeds below 6,000 ran a few commits before 4a92556, apart from those named here.

### The last three

We printed the ledger's lots at every change. In 11628 a window's cycle took about 270 s: six trips through the log at about
25 s each, and between them single message delays of about 6 s. It fed only two steps, as the third lacked a few triples.

Seconds from the last fault to the last result, with each row on top of the one before. The deadline was lifted to measure
them. To pass, a run must also settle by 1,800 s.

| Change | 834 | 1984 | 3860 | 5312 | `all` 5400 | 5864 | 11581 | 11628 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| None (3ed77c5) | 1,024 | 1,466 | 1,713 | 1,417 | 1,615 | 1,511 | 1,885 | 2,078 |
| A starved session makes half lots or more | 1,024 | 1,466 | 1,713 | 1,413 | 1,615 | 1,511 | 1,905 | 1,837 |
| Instead, any part of a lot that completes a stretch; ask ahead for Δs, products and check answers | 799 | 1,181 | 1,603 | 1,345 | 1,397 | 1,421 | 1,684 | 1,786 |
| Subscribe to the check before the lot closes | 799 | 1,308 | 1,462 | 1,291 | 1,324 | 1,407 | 1,634 | 1,758 |
| A king takes acks as word that a member is ready | 771 | 1,300 | 1,509 | 1,297 | 1,315 | 1,326 | 1,592 | 1,616 |
| An unrelated change to openings (60ac96a) | 771 | 1,300 | 1,714 | 1,252 | 1,319 | 1,350 | 1,592 | 1,700 |
| A lot's grace includes the vote's own trip (79d7453) | 750 | 1,280 | 1,417 | 1,258 | 1,207 | 1,405 | 1,502 | 1,610 |

- Half lots hardly ever opened: in 11581 the room left was 83 triples, and half a lot is 85. What counts is whether the part
  feeds another step. The most that a session can hold is the same as before.
- Any change redraws the schedule, and the unrelated one moved 3860 by 200 s, back over the limit. So one cell proves little.
  The sum of the eight fell from 12,709 to 10,429 s.
- That failure showed the last waste. A liar finished about 50 s after the others in every lot. The grace and then the vote's
  trip together were just longer, so it was always waited for and never marked late.
- The acks and the shorter grace were [taken out again](overloaded-lots.md), as they failed on overloaded hosts. These seeds pass without them.
- Everything that is asked for ahead is still served only once the log has named it. Serving a Δ before its header would save
  another delay, but a dealer that restarts would then give two answers to one request.
- Not built: ordering the next lots' headers before the checkpoint that frees their room. It would save one trip of the six,
  but dealers would hold those lots in memory meanwhile.

`lab circuit --banks 100 --multiplications 50000000 --layers 40 --cold --scenario wan` took 385 s before these changes (3ed77c5),
and peaked at 854 MiB of memory and 476 MiB of disk. A run after them shared the machine with other work, and was stopped at step 36
of 41. No node had passed 811 MiB of memory by step 32. It gave no figure for disk or time.

## Campaigns

Each is `cargo run -p tidewater-sim -- … --threads 12`, on 12 cores of a busy machine, with n from 4 to 13.

| Arguments | Commit | Passed | Failed | Time | Among what happened |
| --- | --- | --- | --- | --- | --- |
| `seeds liars --count 10000` | c5753d5 | 10,000 | 0 | 1,351 s | 3,086 convictions, 11,070 failed slices, 1,513 new attempts |
| `seeds all --count 5000` | c5753d5 | 5,000 | 0 | 542 s | 8,901 crashes in a write, 3,766 empty and 5,945 old disks, 907 convictions |
| `seeds all --from 5000 --count 1500` | 60e2bba | 1,500 | 0 | 132 s | |
| `writes` | both | 993 | 0 | 8 s | 248 writes, before and after the commit, one party or all |

Those ran under the loosened limits. Under the restored ones, at 8336ab1, the first 1,237 seeds of `liars` and 1,392 of `all` to finish all passed.
At 388f5b4, seeds 20,000 to 20,999 gave 1,000 passes in `liars` and 999 in `all`. The failure was bug 4. With its fix, the first 200 of
those in `all` passed. From seed 100,000 at 388f5b4, 3,300 of `liars` and 3,150 of `all` passed. From seed 200,000 at 41bf67e, 1,500 of each passed, and so did
all 965 cases of `writes`.

A change of timing then made `all` 24 stall. Three parties restarted together with the fourth dead. One reported a block that nobody else had, and
then jumped 16 rounds, so that block left the history that it serves. Its peer could never fetch it, and so never finished joining. A joining party
now asks for a new report whenever a pull from an unconfirmed peer brings nothing.

## Not tested

A party counts among the t only until it has caught up, yet a block that it signed and forgot may
still be on its way. If the log stands in one round while more than t parties are wiped in turn, that
round can get more than t forks. No seed showed a disagreement, but none was aimed at this.
