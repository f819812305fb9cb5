# Signing ahead of the log

> Signing ahead was removed in 0.5.0: see [acting-ahead](acting-ahead.md). It came back in 0.6.0 with other rules: see [warrants](warrants.md).

## The problem

Since [two restores gave a night two verdicts](bugs/record-2-result-and-abandonment.md), the ledger fixed an outcome before anybody signed it. That took three hops, and the signatures a fourth: 1.1 s of 3.7 among 16 banks on the standard WAN.
The floor is the one hop of the signatures.

## The rule

The outcome follows from the seal. So a member needs no ordered digest, only an ordered record that it *may* have signed. It casts `Ready` with six hops left, and that is ordered while they run.
The protocol has the rules.

By itself it gains 0.8 s: 3.67 s became 2.78 to 2.93, and with t killed 5.02 became 4.25 to 4.28. From the outcome to the last delivery takes 0.29 s, which is the floor. With t dead it takes 0.76 s, since members then wait to hear that a quorum has the outcome.
[The early seal](early-seal.md#what-it-gains) has all the runs.

## One vote in place of three

The design had `Ready`, `Unready` and the vote to abandon, with numbers, since they overtake each other. Numbers from a disk do not survive a restore. Suppose that a node is cut off with `Ready` and `Unready` unsent, and is backed up and wiped.
It becomes ready again, and signs. The backup's `Unready` would then take back the wrong vote.

So `Ready` names the run of the process by a random number, and only that run signs under it. The vote to abandon names the run that has not signed, and the ledger takes it only if that is the ready one. It makes the member unready for good.
That removed the separate vote. It also means that `abandon` exits 0 only when the vote counts, and that the vote outlasts further crashes, as every decision does.

## Found on the way

- **A signer may be overruled.** Up to t members can have signed an outcome that the others then abandon. Each request has one answer, so nobody would have asked them again, and the abandonment could have lacked its quorum. It has its own request now.
- **A member that has delivered still reports its outcome.** A certificate no longer implies that the outcome is fixed, and members that lack a quorum on the seats' root may need that.
- **The first seeds proved little.** They reached every new vote, and 120 of them passed with the ledger's rule taken out. A party cannot finish alone if its program has a second layer, so no lone signer was ever restored. With a plot for that, 3 of the 120 fail without the rule.
  The same seeds still pass without the node's own refusal after a signature, or without the second request. Only hand-written tests catch those.

## The price

A ready member that restarts cannot know that it did not sign. Two guards keep that rare and curable. A member becomes ready only for a job that it has finished before, so a first night is slow. And it saves a mark before it signs, so its operator can vouch with `--not-restored`.
With no liars and no restores a night can always be ended: t+1 that have the outcome fix it, and otherwise a quorum has not signed. What remains is in [the limits](../docs/reference/limits.md#lost-disks).

## Not worth building

| Idea | Why not |
| --- | --- |
| Signatures in the log's blocks | Beside `Computed` they leave before the ledger has chosen, which is the old bug. After that they take the same hop |
| No abandonment at all once a member is ready | A night could get neither verdict, with no restart at all |
| Sign as soon as this member is ready | It saves a hop when one is away. But a lone signer beside silent liars leaves neither verdict a quorum |
| `Ready` with the vote to seal, for every short program | Members that die at the cut-off would count as ready, which saves that hop too. But every restart around the cut-off would need the operator's word |
| Refuse `--not-restored` on a disk that does not know of the `Ready` | The word can be true there, as a short program is ready before its seal |
| Deliver before the certificate | A bank could act on a night that is then abandoned |
