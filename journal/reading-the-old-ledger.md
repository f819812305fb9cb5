# Reading the old ledger at an upgrade

**Since release 7,** only the converter has this code. See [old-releases](old-releases.md).

**Problem.** Release 5 imports each bank's orders and tokens once. A disk of release 4 may hold some that a restore brought back, and only
that release's ledger says which. The plan was to "read the old ledger", and my first guess was that it is a table. It is not: the log keeps a
snapshot about every 128 rounds, and the blocks since.

| Option | Verdict |
| --- | --- |
| Believe the archive's orders and `tokens.json` | `fourth-restored` has a cleared order and a revoked token in both. They would come back |
| Read only the snapshot | Tried, by turning the rest off. Three of the four tests of these readers fail, since a quiet log has no snapshot or an old one |
| Order the stored blocks again, and apply them | Exact, but it freezes all of release 4's ordering, coin and rules in the upgrade. Not tried |
| The snapshot, and then the bank's own votes in the stored blocks | **Chosen.** About 300 lines, most of them layouts |

**Why that is enough.** A node saves its block before it sends it. Its lists of orders and its approvals carry numbers, and it posts a list
only once it has caught up. So its highest is what the ledger had, or was about to have. No order between authors is needed.

**What it cannot do.**

- A session that opened after the last snapshot, is still open, and that this bank did not approve, is not among the used names. A quorum approved it, and those banks list it.
- A backup that is upgraded without ever running again has the ledger of its own day. I expected the old tests of that case to pass against 0.3.0. One did not:
  0.3.0 holds last night only against orders from 0.2.0, since it trusts its log for its own. So the import needs a check that does not come from the bank's own disk.
