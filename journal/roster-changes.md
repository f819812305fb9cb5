# Changing the roster

## Problem

Every key, share and signature is bound to one roster, so a new roster is a new consortium with a new founding. Yet
old results must stay fetchable, a name must not be used twice, and members do not all switch at the same moment.

None of the choices below was a matter of speed, and only the chosen option of each was built.

## Where old results live

| Option | Why not, or why |
| --- | --- |
| Keep the old store, and open its engine on demand | That needs the old key for ever, which defeats a rotation. |
| Copy each result to an archive as it is delivered | Every result is on disk twice, every night, for a change that comes rarely. |
| **Copy them once, at the switch** | The old store and the old key can then be erased. The cost is two places to look for a result. |

The switch commits when the new roster enters the archive. Rewriting `roster.json` and erasing the old store and key
come after that, and are repeated at every start, so a crash at any point leaves one of two consistent states.

## A member that was away

It comes back with the old roster, and no peer will talk to it. The new founding needs every member, so it holds
everyone up.

| Option | Why not, or why |
| --- | --- |
| Serve both rosters until all have moved | A removed member may never confirm, and the old keys would stay in use without limit. |
| Give the succession to whoever dials with an old key | The node would answer removed members and retired keys, on a second protocol. |
| **A grace, then the operator carries the succession** | The succession is a quorum's signatures, so the messenger need not be trusted. |

The price is a manual step, which the node's stall message names, and that the absentee does not get results that it
missed under the old roster.

## Names

An engine knows only its own roster's names. The node refuses to approve a name that is in its archive, which is enough
while more than t of the new roster's members hold that result. A roster of mostly new members could reuse one, so the
archive is keyed by position and not by name. The name of a cancelled session may come back: it revealed nothing.
