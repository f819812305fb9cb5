# The upgrade

**Since release 7,** only the converter has this code. See [old-releases](old-releases.md).

> **Since then.** [A later entry](upgrade-path.md) makes this the path of every release, and moves the point after which a bank cannot go
> back.

## Problem

The first release stored results padded, in two fields that no longer exist, and its ledger only as a
snapshot every 128 rounds. Replaying its log would need all of its ordering and ledger rules. So the
upgrade is a handover to the same cards, and the only thing agreed afresh is where the old chain ends.

## Decisions

**The old files are never opened for writing.** Opening a redb file writes to it, and opening the packs
erases orphans. The conversion reads a nameless copy of each index instead. So `upgrade --check` works
beside a running node, and a conversion that fails leaves the old release a folder that it can use.

**Unpadding needs no compiler.** A padded value of 2^61 or more shows the wide field, and the declared type
gives the sign. The recorded folders check both fields and `field` against the old node's own answers.

**The ledger keeps the whole last certificate**, not its digest. A liar may hold the only copy. Its signers
hold the outcome, and all earlier certificates, since a party signs only in order. For the same reason at
most one certificate can be late, and `verify` knows it by its `previous`.

**The vote does not carry successions.** The plan had it do so, for members that saved a certified change of
roster which others did not. But a succession is no use without the roster's file, and a member that has both
can simply tell callers, under the fingerprint that they derived. If nobody has both, the change is lost and
must be approved again.

**A certified upgrade is final for the node that holds it.** The plan let the upgrade of the earlier roster
outrank the other always. A liar could then keep such a certificate back, let nights run under the later
roster, and orphan them. We looked for a rule that is also always live:

| Rule | Fails because |
| --- | --- |
| A member that has voted, or signed, never moves | Some stay and the rest move, and neither side has a quorum. |
| Members of the later roster also serve the earlier | They may have erased its key, or not be in it. |

So both sides can be certified, if signatures cross a member's move. No honest node then serves both. With
mostly the same members at most one side has a quorum, and the other needs an operator. It takes a handover
that was cut short and then a race, and the check advises against the first.

**A former member cannot pull the consortium back.** A member goes back only while the later roster has no
result here. Otherwise a quorum of retired keys could sign an upgrade of their old roster.

**Accusations are carried, convictions are not.** The first are evidence that an operator was shown. The second
are ledger state.

## Checks

`strace` killed the node at each `pwrite64`, `write`, `fsync`, `fdatasync`, `rename`, `unlinkat`, `mkdir` and
`ftruncate` of its first start on the `settled` folder: 171 runs. In the 130 before the commit point every old
file was unchanged. After each, a second start gave all seven results, a receipt and the standing order. The
test suite does the same more coarsely, without `strace`. Power loss was not tested. One test upgrades
beside a member that serves false results, and only the rule's own test offers false certificates.

Four nodes with five results of 200,000 cells each, 26 MB a folder, were caught up 2 s after they were started
(one run on loopback, on a busy machine).

The folders found one fault that nothing else had: a rewrite of the evidence's JSON had changed the spelling
of a manual cut-off, so that the first release's evidence no longer parsed.
