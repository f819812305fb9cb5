# Changing the roster

> The carried words, recalls and postponement that this describes were replaced by [epochs](epochs.md).

> **Since then.** The name of a cancelled session [can no longer come back](identity-across-rosters.md#names). A handover also waits for an
> [extended](late-sessions.md) session, and [gives up none that has a receipt](bugs/record-10-roster-change-voids-receipts.md). The founding
> before a change is [only a rehearsal](bugs/rosters-two-charters.md).

## Problem

Every key, share and signature is bound to one roster, so a new roster is a new consortium with a new founding. The
first design signed the succession, waited out a grace of two minutes, erased the old roster and then founded the new
one. Runs on real nodes showed four faults in that:

- If the new roster could not be founded, nothing served, and nothing could vote on a way back.
- An approval could not be withdrawn and never lapsed, so t liars could complete its quorum at any later time.
- A member that missed the grace needed an operator, and lost its last receipt and result.
- Each restart began the grace again.

None of the choices below was a matter of speed, and only the chosen option of each was built.

## How the old ledger knows that the successor is ready

| Option | Why not, or why |
| --- | --- |
| New members sign `Ready`, and the ledger checks the signatures | The ledger would need the whole new roster in a vote, and liars could make it check 171 signatures a vote. |
| **A member votes only once its node has checked the charter** | A quorum of votes includes an honest one. The ledger stays a count of fingerprints. |

A member that leaves is not in the founding, so it asks those that stay for the charter. Hence one must stay.

A vote carries a serial number. The log may order a vote twice, and without the number an approval could come back
after its withdrawal had been confirmed.

## What a handover waits for

Waiting for every open session lets one empty session block it, and a standing order nearly always has one open.
Waiting for none would discard receipts. So it waits for open sessions with a receipt, and ends the others. Their
names are freed and each node approves them again, so that a bank that approved a session and then a roster can still
submit. Sessions whose receipts always overlap would starve it; the status names them.

## A member that was away

| Option | Why not, or why |
| --- | --- |
| A grace, then the operator carries the succession | The first design. A timer decided who kept its results. |
| Only members that kept their key answer for the old roster | After every key has been rotated once, nobody does. |
| Answer under the old roster with the new key | The caller cannot check that key, so the transport would need a mode that accepts any. |
| **Keep the old link key, and answer with the succession alone** | The link key opens no share and signs nothing, and the succession is public. |

Results are served only under the roster in service, so a thief of a retired key gets none. The price is that a member
that was removed while away cannot fetch its last ones.

A laggard follows one roster at a time, through the same switch as everyone. That is slower than jumping to the
newest, and needs no second path.

My first plan let a leaver exit as soon as it had the succession. With four members and one dead, it may then be gone
before the other two have its signature. It now stays until t+1 of those that stay have shown it the succession.

## Two rosters, one night

A successor is founded, and its log runs, before the old roster stops. If its engines ran too, one night could be
published for two sets of contributors. So the node holds the log's `CaughtUp` back until it has the succession. A test
gives three newcomers a quorum of their own, and they refuse every command.

I first asked for the lineage only while a node knew a single roster. A wiped member that followed a handover at once
then knew two, never asked, and said that it had caught up without the older results. A recorded run found it. A node
now stays inactive until its lineage reaches the first roster, or one from before the upgrade.

## Names

An engine knows only its own roster's names. The node refuses to approve a name that is in its archive, which is enough
while more than t of the new roster's members hold that result. A roster of mostly new members could reuse one, so the
archive is keyed by position and not by name. The name of a cancelled session may come back: it revealed nothing.
