# A base that outlasts its epoch

The fold that takes a kept night into a new epoch needs 2t+1 true shares. A base may have only t+1 honest holders, and what would give the others theirs ended with the epoch.

## The choice

The base's dealings go into the lasting state. The new ledger has them as one more placeless session, on which the usual tasks run under each member's old identity. So there is no new protocol. The session has its own findings, since a key may have been replaced because a thief used it.

It costs this.

- A replaced key stays on its node until every night has crossed, expired or been forgotten.
- The lasting state grows for each night that some member lacks. By calculation that is about 25 kB with 100 banks and one dead, and 250 kB with 33, for each of at most 64 nights. The ledger's snapshots had the same already. Past 768 KiB, a node that missed an upgrade cannot read its own consent from a notice, and must be staged again.
- A later release must read the dealings' types and shelves, or drop former bases as release 5 does.
- A night's first mask lot is on the disk twice until it is a base.

## What lost

| Option | Why |
| --- | --- |
| Wait two minutes for all holders, as release 5 does | A slow member looks like a dead one, so it counted among the t |
| Cross from t+1 shares | Nothing tells a liar's share from a true one |
| Run the old epoch on for laggards | It needs a quorum for its log, under keys that were replaced for a reason |
| Save each dealing's key, and erase the bank's old one at once | A late member has no headers yet, and it may be the one whose key was replaced |
| Copy the first lot when its keeper appears | A member that has acked it may follow a certificate into the next epoch first. A lying dealer would not deal again |
