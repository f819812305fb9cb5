# One way into every release

**Since release 7,** only the converter has this code. See [old-releases](old-releases.md).

This holds for the step to 0.4.0. Later releases are [staged](staged-upgrades.md).

## Problem

A review by a model changed one number of the ledger's rules, and restarted four banks between nights. In 4 of 4 runs the next night
never ended: the new binary replayed old votes under new rules, and ids shifted. The folder did not know which rules had written it.
Nine of ten such changes did not even change the rulebook. The only upgrade was [a special one](upgrade.md), from the first release,
and it was final at a node's first start.

## Decisions

**A number decides the direction, and a digest decides equality.** The review proposed to upgrade on any mismatch of the rulebook. Then an
old binary would "upgrade" a new folder, and a faulty processor, whose rehearsal comes out differently, would too. So a store keeps both.

**The new release works on a copy of the archive.** A bank that upgrades alone must be able to go back.

| Option | Why not, or what it costs |
| --- | --- |
| Migrate in place, and keep the old tables beside the new | The old binary fails on a table of another version. Every later migration would have to be reversible |
| Change nothing until the new roster is founded, with only the founding running | No API until a quorum comes, and a bank that missed a handover could not be led to the right roster |
| Hard links for the packs | The store erases by punching holes, which would reach the old release's files |
| A copy (chosen) | Disk for a second copy of the results, as the first upgrade needed. A migration is then a plain function on a disk |

The copy is kept across restarts, since a standing order set meanwhile was confirmed as saved. A digest of the old index files tells whether
the old release has run since.

**The way back closes before the first vote, and the old stores go only after the certificate.** Our first thought was to do both at the
certificate. But a bank could then vote or sign, go back, and help the old roster to a result that the new chain lacks. The log's first
"caught up" needs a quorum on the new release, and the engine casts nothing before it, so that is the point.

**The fingerprint hashes both releases.** We meant to hash only the new one. But a bank that loses its disk afterwards must take the pads off
old results, the first two releases padded differently, and a `field` output looks the same under both. Only the lineage can tell it. A
member may so derive one of several fingerprints for a roster that the others have left, and they answer under each.

**An upgrade that was never certified is dropped.** A bank that alone took the second release takes both steps in one, as its peers do.

**Old private outputs are unpadded without the compiler.** Today's compiler may open an output modulo another power of the prime, and
would then give a wrong number in silence. The padded values are uniform, so the largest shows the power, but for once in 2^32 times with
two counted banks, and once in 2^48 with three. Storing the modulus would have changed a type that never changes. An output of two values that is in doubt [is now withheld](bugs/upgrade-second-release-pad-is-guessed.md).

**The rulebook hashes the golden ledgers.** `REVISION` was still 1 after six recordings. A generated constant would be one more file to
conflict and go stale. A rulebook pinned in the binary would catch every faulty processor, but would stop every node of a developer who
changed a rule. The node instead rehearses on the vector and the portable kernels and compares. A processor that is wrong in both gets no
link, so it never closes the way back, and its copy is made afresh on a sound one.

## Checks

Folders recorded with each released binary: settled, in mid-night, behind a handover, a release behind, and upgraded alone. Each runs the next
night. Two tests kill a real process after ever more changes to its folder, through the copy, the founding, the inheritance and the erasing.
A hook lets a node pass for the next release, which tests the reader of today's tables before any release needs it. Power loss was not tested.

With the second release's real binary, seven banks and 20,000 cells: one bank upgraded alone, went back, and was needed for the next night.
Five then upgraded in mid-night, exactly a quorum, while one of them was killed every 0.2 s. They founded nothing during 465 kills, since a
quorum was hardly ever up, and were caught up 0.9 s after the killing stopped. The other two followed and were needed. The old binary then
refused the folder and left every byte as it was.

## Beside it

**A twin is named by the peer that turns it away.** The party with the lower number picks a pair's connection, so a second node with one key is
refused by some peers and displaces the first at others. Both close a connection, and the reason names the run that was kept. A restarted
node never reads its predecessor's name, since a dead run keeps no link. Comparing addresses would have taken a NAT for a twin. The first node
of the roster's last member is never displaced, and so is not told; its twin is.

**Group access is taken away, not tolerated.** The node cannot know who is in a group. For a file that it does not own it follows
PostgreSQL's rule for keys: root's may be readable by the group.
