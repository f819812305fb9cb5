# Signing ahead, with a warrant

## The problem

Since [acting-ahead](acting-ahead.md), every night waited a trip through the log between its outcome and its signatures. Among 100 it took 3.4 to 4.0 s after the cut-off, where 0.4.0 had taken 2.3.

Signing without the ledger had failed twice. [Restored signers forgot their signatures](bugs/record-2-result-and-abandonment.md), and voted to abandon. And [a lone signer](bugs/verdicts-signed-night-could-not-be-abandoned.md) could neither vote
to abandon nor show anybody that its outcome was true, so neither verdict had a quorum.

## The design

A member signs only with evidence that lets all others finish: t+1 testimonies, which come from the nearest third. That cures the second bug. The first needs a poll after every start, by which a restored member either gets
that evidence back, or makes sure that no certificate can come about. [The protocol](../docs/internals/protocol.md#signing-ahead) has the rules, and [the security model](../docs/internals/security.md#one-verdict-for-each-place) the argument.
The ledger's rules, its votes and the certificate are unchanged.

Three things differ from the first draft.

| The draft | Now | Why |
| --- | --- | --- |
| A poll's answer carries the peer's warrant, and counts once the poller has the outcome too | A peer with a warrant does not answer. The poller gets that as anybody does, and its poll then ends | A peer answers a request once. If it sent a warrant and then lost its disk, its answer would never count, and beside silent liars the poll would never end. An unanswered request is asked again after a restart. The answer is also empty now, so there is nothing to check |
| Early signatures answer the old request, and the abandonment gets a new one | Early signatures get the new request, and have no root of the filers' seats | The old path stays as it was, so an overruled signer needs no code. The root follows one hop after the delivery |
| All ask for warrants from the seal on | They ask after three seconds | In a healthy night each of 100 members would send 99 warrants of 2.3 kB, ahead of its signatures |

At first a member said that it was done only once the ledger had chosen. Nothing needs that, and it kept a delivered night in the ledger for one more trip. So a session may now leave the ledger undecided, once a quorum has its certificate.

The rules rest on there being one true outcome. We read what an attempt can change after the seal: the stock, the filers' base and the bases of kept nights. All share the same values, and the seal fixes which nights are there.
The simulator now fails a run in which two honest members testify to different outcomes. A testimony names the session's context and not its place, since keys outlast a roster and places start again.

## Each rule, left out

`tests/models/verdicts.py` finds two verdicts without any one of ten rules, and none with all, in up to 147,170 states. We then took each out of the code, and ran `crates/sim/tests/nights/endings/ahead.rs`.
The simulator can now have one kind of vote overtaken for as long as a test likes, since otherwise the ledger fixes the outcome before anything can go wrong. Each of these tests failed with "place 0 has two verdicts".

| Left out | The test |
| --- | --- |
| The poll; its quorum, by one answer; the silence of a peer with a warrant | `signers_that_are_restored_in_turn_each_regain_a_warrant` |
| An answer stops signing | `a_party_that_has_answered_a_poll_does_not_sign_ahead` |
| A vote to abandon stops signing | `a_party_that_has_voted_to_abandon_does_not_sign_ahead` |
| A start stops signing | `nor_does_it_after_a_start` |
| A warrant stops votes to abandon | `a_party_with_a_warrant_casts_no_vote_to_abandon` |
| The warrant is saved | `a_warrant_outlasts_a_restart` |
| The poller keeps the warrant that ends its poll | `a_warrant_ends_a_poll_only_once_it_is_kept_with_its_outcome` |
| A poll holds back a vote to abandon | `a_decision_to_abandon_in_a_restored_outbox_waits_for_the_poll` |

**Our wrong guess** was that moves drawn at random would find these too. Twelve seeds found none of them: the first poll has nearly everybody stand down, and nothing can happen after that. Most warrants are now drawn before it, and sixty seeds find five of the ten.

## What it gains

Seconds after the cut-off among 31 banks with 2,000 cells, on one machine of 32 cores that ran nothing else. The builds ran in turn, three times each: `lab night --generate 2000 --banks 31 --timed --scenario wan --nights 3`. Every result was exact.

| | d8dd0844 | 4ce10f9b |
| --- | --- | --- |
| `wan`, the three nights of each run | 2.69, 2.69, 2.99; 2.68, 3.01, 2.98; 2.69, 2.72, 3.03 | 2.01, 1.99, 2.00; 2.02, 2.00, 2.00; 2.36, 2.03, 2.08 |
| From the median node's outcome to its delivery, in the last of those | 1.11, 1.11, 1.15 | 0.45, 0.45, 0.50 |
| `wan-faulty`, one night each, at the median node | 3.52, 3.53, 3.46 | 2.38, 2.71, 2.71 |
| The same from its outcome to its delivery | 1.69, 1.69, 1.43 | 0.55, 0.56, 0.57 |

So signing ahead gains 0.66 s by itself, and 1.1 s with faults. The later build has other changes too, but its evaluation took as long. The bytes sent are the same within 1%, and a node took 2.0 to 2.3 s of CPU in both. The third pair's host was short of processors.

What is left of the 2.0 s is 0.08 s until the seal, 1.47 s of openings, and 0.45 s for the testimonies and the signatures. We found no further hop to remove.
In the old build's three last nights the seal came after 0.4 s, probably by [a fourth hop](five-hops.md#every-hop). Nothing here changes the seal, so expect some nights of 2.3 s.

## The price

- One verdict again depends on the count of faults. A restored member is one until it says that it has caught up, which the log and the shares needed already. Before, any number of lost engines' disks were harmless to the verdict, as long as the log held.
- A member that starts while a sealed session is undecided has not caught up for three seconds and a round trip, unless the ledger chooses first. Its poll has the others stand down, so that night takes the trip. A liar can do that every night.
- Each member sends two more short messages to each other, checks t+1 more signatures, and saves the warrant before it signs.

## Options

| Option | Why not |
| --- | --- |
| Let a result and an abandonment both stand | Two banks could act on different verdicts |
| Sign with the last opening, or at once | One honest signer looks like a liar, so this needs all n signatures, and a restore still breaks it |
| Poll before a vote to abandon, and not after each start | Signers that are restored in turn would each answer that they have no warrant |
| Sign in the log's blocks | It saves less, and certificates would have to name a round |
| Evaluate before the seal | It doubles the stock, and one late correction burns it |

## A second reading

A model that wrote none of this read the rules, the code and the changed tests against the design's traps. It found no way to two verdicts, and no weaker test. It ran nothing.

| Question | Answer |
| --- | --- |
| Can a restarted member sign from its saved warrant before it has stood down again? | No. It serves nothing until it has caught up with the log, and it stands down in that same step |
| Can a vote to abandon get past the gate? | No. The outbox is the only source of such votes. The ledger refuses one unless the session is sealed and undecided, and none outlasts an epoch |
| Does a held vote wait for ever? | No. The outbox drops it once the ledger would refuse it |
| A restored signer gets the certificate, and so never keeps a warrant again | It goes on polling, and so stays a fault, until its vote and the others' fix the outcome |
| Can the outcome or the verdict change between the seal and the ledger's choice? | No. The language has no randomness, and the verdict names only the terms, the place and the sealed inputs |
| The checker of verdicts, and `nobody_certifies_while_the_log_stands_still_…` | They demand a warrant in place of the ledger's choice, as the design asks. The check for two verdicts is unchanged, and the check that honest testimonies agree is new |
| The two tests of replaced attempts, and the two old bugs' tests | The former hold back both kinds of signature, so they are as strict. The latter are unchanged |
