# Open nights across a switch

> The note is now a phase of [the night's entry](one-entry-for-each-night.md).

A switch drops open sessions, as their keys and stock belong to the old roster. All that said that one had been open went with it, so orders moved its approvals, and kept nights forgot its read.

## The choice

From the choice of a successor on, and again at the next epoch's start, the ledger notes each unused name whose proposal a quorum's decisions name. Orders treat such a night as open. Kept nights keep every read, and a dropped night that keeps stays listed.

## What lost

| Option | Why |
| --- | --- |
| Put the open sessions' terms in the lasting state, and reopen them at once | Terms depend on the members and the release. Newcomers would be bound with no approval. Release 5 leaves no such list |
| Let no order ever move an approval that a quorum's decisions name | A liar could approve, never list the terms, and so pin honest banks apart on any day |
| Name the reads by a digest of their list | A dropped session would still not find its own list again |
