# Endings name their revision

**Problem.** A start has the sender's number, so no rerun undoes a later decision. A `cutoff` or an ending had none, and [acted on whatever stood](bugs/endings-rerun-acted-on-a-later-decision.md).

| Option | Verdict |
| --- | --- |
| Require a number | An urgent `revoke` could be refused, and every script breaks |
| Tell a retry by its age, as 0.3.0 did | A clock decides, and a job that starts afresh has no age |
| `cutoff` names its terms' digest | A job knows its revision without reading anything, and a digest cannot tell a return to the same terms |
| **An optional number. Without one, what is safe to do twice acts, and the rest is refused if it could mean two approvals** | Chosen |

"Could mean two" must not be "the revision is above 1", since a job may number its only approval by the date. So the ledger must know whether one came before.
A new field would have changed the lasting state. The serial, which counted amendments, now counts every decision on its subject that the node knew of. That also says whether an ended name ever stood, and whether a start knew of the ending before it.

**Since.** A withdrawal [names its roster too](bugs/withdrawal-under-the-next-roster.md), as each numbers its approvals of the next one afresh.
