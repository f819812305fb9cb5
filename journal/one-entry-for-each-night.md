# One entry for each night

## The problem

A review counted nine collections of the ledger that say something of a night, and proposed one map from its name to a phase. A switch would then only turn `Open` back into `Approved`, and 700 lines would go.

## The choice

Three of the nine were one fact in three places: `names`, `carried` and `extended`. They are now `session/nights.rs`, whose phases are `Approved`, `Open`, `Sealed` and `Ended`. The entry of an open night names its session.

| Mechanism that is gone | In its place |
| --- | --- |
| Each commit built `carried` anew, and took the used names out of it | A name has one phase, so none can be both |
| `extended` outlived the opening, was matched with `carried` by the proposal, and was swept by a rule of its own | The cut-off is in the entry until the night opens, and then in the session |
| The switch freed an open night's name, and a later step found the night again among the decisions | It turns `Open` into `Approved`, with the session's proposal and cut-off |
| A cancellation, a lapse and the cancellation of a carried night each cleared their own choice of collections | One function ends a night |
| A session was found by comparing every open one's name | Its entry has its id |

**It added 116 lines apart from tests.** The types and their comments take more than the reconciling did.

## Why the other six stay

| Collection | Why it is no part of the entry |
| --- | --- |
| `decisions`, `approvals` | A liar can name any night. What it makes the ledger keep is bounded by its own row and its own places in the list. In a map by night, that bound would be a second index |
| `sessions` | Votes name sessions by id, and rules go through them in that order on every commit. Every status shares the map of nights, and would have it copied with each vote |
| `kept.nights`, `keepers` | They outlive `Sealed` by days. The first is ordered by opening and lasts, and the second names parties and ends with its epoch |
| `Series::nights` | A version is needed from before the approval until 32 nights later, and the order of the list gives the baseline. So `Due` is no phase that a night leaves |

## What we got wrong

We meant to put the entries in the lasting state, so that a new epoch would count nothing. It must count all the same.

- A night that waits for the switch has never been open, and a quorum may have extended or cancelled it. Only the decisions say so.
- The next roster has another quorum. With more members a night can lose its quorum and keep its extension, and with fewer one can gain a quorum.
- Release 6 leaves no such list, so the count would stay as its conversion.

So the lasting state keeps its format. Release 6's needs no new conversion, and both of its recorded states give the same first ledger as before.

## What may differ

None of these came up in any run.

- An extension of one proposal is lost once a quorum has opened or carried another under that name. It used to wait for the first proposal's return.
- A night that is open at the switch keeps its session's cut-off, even if the decisions no longer show a quorum for it.
- A cancelled night that keeps arrays leaves the list of kept nights at once, and no longer at the end of that commit.

## The check

For a while the ledger ran the old rules beside the new, and compared the carried nights and their extensions after every commit, and the cut-off at every opening. They never differed.

The simulator's older campaigns do not reach this code: 70 runs of `seeds --handover`, with three changes of roster each, carried no night. Of 40 runs of `tidewater-sim orders all`, 32 did, with no extension. So `session/carried_tests.rs` now plays 200 random histories
on the ledger alone, each through four switches among four to seven members. In the comparison it had carried nights after about 5,600 commits and extensions after 4,100, and about 80 extended nights opened.
