# A second reading of the cures for patient liars

A model that wrote none of it read the log's [new commit rule](log-fates.md), its [rations and laggards](log-patient-liars.md),
and the changes to burning and auditing lots. This is a review by a model, not an audit. It found no way to split the order, leak
a share or frame an honest bank. It found three ways to cost time, which are mended.

## The commit rule

The first search of the new rule fixed what a block backs by its history and the patience. The code has since gained *haste*,
which that search does not cover. So a second one lets a block that no certificate binds back any fate or none, which covers
every such choice at once. It also reads the anchor's history as `Poll::settle` does.

For n = 4 to 7 and 10, with t liars that make every block they can and honest parties that skip rounds, no certificate opposes
a fate that holds, and no anchor differs from one. It catches six planted faults: a certificate or a decision one short, certificates
that are not inherited, a parent's that overrides the block's own, an anchor that reads only the last round, and t+1 liars.

So agreement needs only that all parties compute the same ballot for a block. That is by reading. A poll stops counting the slots
that it has closed, which depends on the order of arrival, but haste counts all the question's slots and not the open ones. With that fault
planted, the tests of the rule passed, and so did two that I wrote on random graphs and then dropped. A scripted graph now catches it.

## Liars could undo a laggard's stretches

The tests had liars that send the laggard nothing, so it never asked them. And with 16 parties, five liars cannot fill 32 places.

| Lie | Cause | Cure |
|---|---|---|
| Answer each stretch with one block | A stretch ended where its answer did, so one block counted as a whole stretch and earned first place. The stubs then filled all 32 places, and the holes between them were left to the pulls. Ties went to the lowest numbers. | Only a full stretch that gets through at its first try earns trust. The farthest stretch gives way to a nearer hole. Ties are settled by lot. |
| Pile forks on every honest party | An answer held every block of a round. The forks that 33 liars may add to one round fill it. | An answer has the first block of each slot, and those others that its sender built on. |

One real laggard among 100 played peers, 2.5 s away, in virtual time. The log makes 3.2 rounds a second.

| Rounds fetched in a second | Before | After |
|---|---|---|
| Stretches of one block | 1.2 | 4.2 |
| 330 forks in each round | 0.7 | 5.8 |

The first figure includes learning who lies. A stretch with a gap shows only when the laggard reaches it, so each liar that is asked
can still cost one round trip, once. Checking stretches on arrival would not end that: a block left out of the last round looks like a late one.

## False strandings doubled a wait

Convictions no longer doubled the wait for a new attempt, but a party's word that it was stranded did. Three liars could so raise it
to 640 s, which each conviction then cost. Strandings are rationed, so they now count like convictions.

## What held, by reading

- **Exposure.** A holder reveals a key that is bound to one dealing, and only if its own ledger has burnt that lot. A lot is burnt or put
  on the tape in one step, never both, and lots of masks are never burnt. The failed slices of a lot on the tape stay hidden.
- **Framing.** Exposed shares pass the same check as the answerers' own, and each dealing counts once.
- **Early seals.** Nobody extracts or answers before the seal, which removes the dealings that it leaves out.
- **Drafts.** A draft is what the king would publish anyway. The check's question is still answered only once the log has named a product.
- **Rations and pacing.** Nobody can draw on another's ration in the log. Pacing leaves out the t longest queues. What a peer says of its
  downlink moves only the cap of its own link.

## Left open

All of these are bounded. They are calculated or read, and none was run.

- **Forks last as long as a snapshot is put off**, and one liar can put it off. At n = 100 that is about 200 s of 1,089 forks a second:
  over 500 MB, where it was 110. Refusing to put it off while forks pile up would let them keep a laggard out again. The cure is to
  drop the forks that nobody has built on. It has since been [bounded in another way](trips-in-a-flood.md#piles-of-forks).
- **At n = 256, 85 forkers make one round larger than an answer**, by the hints for their blocks. A far laggard may then lose ground.
- **33 liars can have the stock made anew 66 times** for each roster, and then on one night in three. That stops a minute before a timed
  cut-off. A manual one may find the stock half made.
- **A party over its ration of repairs is served at the seal**, so liars can have repair lots dealt during every evaluation.
- **Liars can have a lot burnt without a lie**, since some honest king is always late. That settles at one thin round in 16.
  By doing well on probation and failing afterwards, they can also cost most nights a second round of lots.
- **An honest bank that is down while a lot is burnt** keeps its debt for the roster. The status says that a debt proves nothing.
