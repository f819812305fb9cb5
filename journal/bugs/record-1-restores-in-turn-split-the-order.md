# Restores in turn split the log's order, and a receipted book was lost

**Since then,** a [fence](../fences.md) ends the wait after about five rounds, unless the party has forked.

A model acting as a tester found it on real processes. Another model proposed the wait, and a third built it.

**How it showed.** Of four members, one was cut off with a correction. Two others took turns: each met only that one, was restored from a backup,
and caught up with the rest. After ten meetings the lone member had a receipt that verified, and the others certified a result without that book.

**Cause.** A node took its disk for old only if the quorum that answered its hello had blocks that it lacked. That quorum counts the node itself, so
it can miss the one slow peer that has them. The node then said that it had caught up, and signed the same rounds again, as often as it was restored.

**Fix.** Nothing can tell a restore from a restart, so every start now [waits](../../docs/internals/log.md#the-wait-at-every-start) as a wiped node did. It signs no round
below those that a quorum reported, runs the log 17 rounds past them, and voids its lost parcels with an empty one. The event and the table that marked an old disk are gone.

**Tests.** `crates/log/src/tests/restores.rs`. Each of these failed with its rule taken out:

| Rule | Test | Without it |
| --- | --- | --- |
| The wait | `restores_in_turn_never_give_a_round_more_than_t_double_signers` | Two orders |
| No exception for an empty log | `an_empty_log_is_no_exception` | Two orders |
| The floor | `a_party_that_ignores_a_forker_signs_nothing_below_its_floor` | It signs an older round |
| The empty parcel | `a_parcel_that_a_restore_has_lost_is_never_ordered_after_its_author_has_caught_up` | A lost draft is ordered later |

The simulator draws whole nights of this kind, as the mix `restores`, and gives two orders without the wait. `crates/sim/tests/nights/restores.rs` has the starts with t dead.

**Wrong guesses.** The design spared a log without blocks, to keep founding quick. But the same story can be played from round 1, so founding waits too, in
both of its logs. The design also counted faults at each moment. A node's answers come over a span of time, and peers that are restored in turn within that span can each answer from an
old disk. That takes t ≥ 2, and a node that hears nothing more from the first peer while it catches up. The node cannot tell them from laggards, so the docs now count over that span.
The design also expected a night to survive a wipe with t dead. The log does. But that is t+1 faults, and a book that the wiped node had filed then lacks the 2t+1 holders for a repair.

**Found on the way.** The test with a liar never went idle. A party pledges one parcel of an author in each block, and repeats each pledge every 8 rounds. With 9 or more
that nobody else had, the repeats took every turn, and it made rounds for ever for the first pledge that it owed. A first pledge now goes before a repeat:
`parcels_that_only_one_party_has_do_not_keep_the_log_running`.

**Cost.** About 20 rounds at each start, and 40 at a founding or a change of roster. With 4 nodes, one of them dead, and 100 ms each way, a start took 4.7 to 5.2 s
where it had taken 1.0 s. At 400 ms each way a tester saw 17 s. Founding 100 banks on the standard WAN took 21.1, 21.6 and 21.7 s in place of 8.3, 8.4 and 8.5 (in turn, on an idle machine). A node that is killed more often than that never votes.
