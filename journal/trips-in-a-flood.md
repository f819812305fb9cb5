# A vote's trip while the links are full

## The problem

The default night of 100 banks took 24.4 s. A king had its products at 11.1 s and the answers to its check only at 14.4, so we believed that
a trip through the log takes 3 s while bulk data floods the links. **That was wrong.** The figures below are medians over 100 machines, from one
night that traced every block made and every step ordered.

| Rounds | On the links | A round | From a block to its round's last step |
| --- | --- | --- | --- |
| 8 to 10 | The dealings set in | 0.3 to 0.7 s | 1.8 to 2.3 s |
| 11 to 19 | Dealings | 0.35 to 0.5 s | 1.4 to 2.1 s |
| 20 to 30 | Their end, and answers | 0.3 to 0.4 s | 1.2 to 1.3 s |
| 31 to 37 | Products | 0.3 to 0.5 s | 1.3 to 1.6 s |
| 38 to 43, 47 to 52 | Little | 0.3 s | 1.2 to 1.3 s |

A round's first step takes three rounds if every quick author is on time, and otherwise four. Its second step takes four. No block lacked a parcel,
no commit waited for one, and few slots were skipped after round 2. The slow rounds fall where the night waits for its bytes anyway. We did not find whether
the links or the processors slow them, and did not reproduce them in virtual time.

The 3.3 s were those of the first of three lots, and hold a wait for a block, a trip, computation and a hop. The night waits for the last lot:

| Step of the last lot | Ends at | Takes |
| --- | --- | --- |
| Sealed | 10.6 | |
| Its kings have their products | 12.1 | 1.5 |
| The log has named nearly all | 14.05 | 1.95, with the wait for a block and the slower kings |
| The kings have their proofs | 14.9 | 0.85, for one hop of 0.3 |
| Closed | 16.6 | 1.7. A proof is 4 KiB, so it goes in a parcel, which takes a round longer |
| The check's first opening leaves | about 17.0 | 0.4, all computation, for three lots |
| Two openings | 18.3 | Four hops |
| Graded | 19.9 | 1.6. Two of the grades missed a block by 20 to 50 ms, and they are parcels too |

## What changed

| Change | Expected gain |
| --- | --- |
| A grade waits up to 0.1 s for other checks that are in their last opening. The first grade wakes an idle log, and the next block is a round later | 0.3 s |
| Candidates are made while the last proofs are in the log. They do not depend on the check's point | A part of the 0.4 s. The last lots' candidates are then in memory beside their masks |
| Products are encoded and saved one turn after they are named. The answers to their checks waited for 50 MB to reach the disk | A part of the 0.85 s |

**None of these had been measured when this was written.** The simulator charges nothing for bytes computed or saved, so it cannot show the last two.

| Not built | Why |
| --- | --- |
| Opening the check in one hop | The first openings are 11.6 MB. The second are 1.6 MB, and 36 copies of those take 0.7 s to save 0.3 |
| Proofs and grades in the block itself | It would save 0.3 s each. But blocks would grow from 1 KiB of votes to 24, and so would every fork |
| A pause before an idle log's first block | The seal would pay it too |

## Piles of forks

[A review](review-of-patient-liars.md) found that one liar can put the snapshot off for 200 s among 100 parties, while 33 liars add 1,089 forks a second.
Only the rate was limited. Now a peer from which 49,152/t of the held forks came pays 16 times as much for the next, until a snapshot prunes some.
By the limiter's own arithmetic, 200 s leave about 60,000 forks in place of 235,000. That is about 140 MB, calculated, in place of over 500.

The review proposed dropping forks that nobody has built on. But the commit rule numbers a round's blocks by their arrival, so none can leave. A hard limit
could stop the log: an honest block may rest on a fork, and only more rounds bring a snapshot. The limit is a number of blocks whatever n is, since memory is what it protects.

## A test of the anchors

The adaptive scheduler of the coin's tests no longer needed the coin under the new rule: with elections switched off, its test still passed. A second one keeps a slot open
in every twelfth round and attacks that slot's anchor, among 4 and 7 parties. One message then releases 18 to 20 commits, against 6 to 9. Without elections it never ends.
