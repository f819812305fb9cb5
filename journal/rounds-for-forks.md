# The rounds that prune a pile of forks end with the snapshot

Three of about 11,500 `seeds filers` broke the promise Quiet. Each had four parties, a forker and delays of 1.5 s. Every session was
delivered, and the log made rounds for over 300 s more. Then it stopped.

## The cause

Once enough forks have piled up, an idle party makes rounds until a snapshot prunes them. When laggards learnt to
[put a snapshot off](log-patient-liars.md), the party began to run to the round at which the next snapshot was due *at that moment*. While a plea
stands, that is the latest round allowed. The plea then lapsed, the snapshot came and pruned the forks, and the party ran on to the round that it had noted.

We printed that round whenever a pile was taken, with `seeds filers --largest 5` at "Journal the disk's thread, the pool and what the stock waits for":

| Seed | Parties | Newest round | Without a plea it would run to | It set out for |
|---|---|---|---|---|
| 20826 | All four | 34 to 39 | 50 to 55 | 144 |
| 22121 | One, which the others follow | 75 | 91 | 192 |

The third seed, 2866, no longer failed at that commit, and was not traced.

It takes a pile of forks, a plea in the last 16 rounds, and rounds so slow that the night ends first. Filers, pardons, rations and the commit
rule have no part in it. The default configuration has the same fault: four parties would have made up to 16,384 empty rounds. They delay no vote.

## The fix

| Option | Verdict |
|---|---|
| Run only the usual number of rounds, as before pleas | An idle party would keep the forks if the snapshot is put off. |
| Ask at every turn when the next snapshot is due | After that snapshot the answer is the one after it, so the party must still remember which it waits for. |
| **Remember the last snapshot, and run until there is a newer one** | Kept, beside the usual number of rounds. It also covers a plea that comes after the pile. |

This changes only when a party wants a round, not what is ordered. A liar that keeps pleading can still draw the rounds out to the latest snapshot, as it can by voting.

`the_rounds_for_a_pile_of_forks_end_with_the_snapshot_although_it_was_put_off` has only the log, one plea and one pile. It took 109 rounds before, and now must take under 24.
