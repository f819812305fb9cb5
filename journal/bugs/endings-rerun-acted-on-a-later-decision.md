# A cut-off or an ending that ran again acted on a later decision

**Found by** a model acting as a tester, on real processes.

**How it showed.** Three banks' old `cutoff` jobs sealed other terms, and shut the fourth bank out. Their old `cancel` jobs voided four receipts. An old `revoke` or `clear` ended revision 2.

**Cause.** These commands named nothing, and took the revision or the terms from what stood when they arrived.

**Fix.** Each takes `--revision`. A client's retries keep the revision that it first read. A bare `cutoff` or `cancel` is refused once the name has been approved twice, and so is a `cutoff` of terms that a quorum opened against the bank's own. See [named-endings](../named-endings.md).

**Tests.** `tests/processes/test_endings.py`.

**Cost.** A bare ending takes one more request. A script that approves a name twice must give `--revision`.
