# Upgrades with no flag day

## The problem

Two releases get no link. So while 34 to 66 of 100 banks had upgraded, no night ran, and whoever moved first was shut out. Banks' change windows are spread over a month.

## The decision

A package has two binaries, and the folder says which runs. A bank stages the new one. At an approved time the staged nodes make a test run of it and come back, and the old ledger alone chooses.
Staging is the idea of Cosmos' cosmovisor. [The manual](../docs/guides/upgrade.md) has the steps.

| Question | Chosen | What lost |
| --- | --- | --- |
| How does a release meet the last? | Two binaries, each with one protocol | One that speaks both, which keeps every old rule alive for a release |
| What if the new one fails? | A test run before the only decision | Falling back after a timeout. Half have signed for the new release by then, and neither side has a quorum |
| Whose coin does the new log use? | A new founding, as at any change of roster | The same key. It would save about 21 s among 100 banks, but needs a second way to start a log, and makes the founding's shares outlive their epoch |
| How does a node hear of a switch? | Plain QUIC under a name of its own, beside the links | A link with fixed rules: almost no code, but it would freeze the framing, the parity and the greeting. Signed datagrams: they show the rosters to the network |
| When does it ask? | Each second, one member that it has no link to | After a minute without a quorum. t liars and t+1 laggards are a quorum of links for ever |
| What does a node do that has not staged? | It keeps its old engine, marked inactive | The role of a bank that has left. That erases the bank's last book after 15 s |
| Where is a staging? | On the disk, which alone lets a binary run, and in the ledger, which can only end it. It outlasts a roster | Ending it with the epoch, so that one new key in the month makes 100 banks stage again |
| When does a failed attempt end? | As soon as too few can pass | Only after half an hour, while the next night waits |
| Which job does a test night run? | That of the series' last result. After 10 s each member takes up the commonest | Each bank's own order. Followers' orders differ, and of 67 banks with an order only 56 need have staged |
| How do members learn that all have passed? | Each approves a name of its own in the test ledger | A new message, which only a test run would use |
| What proves a new release to a filer? | Only an upgrade's transfer, whose roster's fingerprint covers the number | Any transfer. A retired roster's keys could then stop a filer that has moved on |

A node waits 5 s between seeing the last approval and stopping. Otherwise the first to see it would take the quorum from the rest. It notes a test run before it begins, so one that kills the node is not made twice.

## Figures

Seven nodes on one loaded machine, with debug builds, one run each. Nothing was measured at 100 banks.

| | |
| --- | --- |
| `stage`, with a series of 200,000 cells | 0.2 s |
| Its test run | 10.4 s |
| From the end of that to service under the new release | 1.7 s |
| A test run of the smallest job, with two members killed | 83 s: 20 s for their books, and 60 s for their word |
| From an old backup's start to links under the new release, among four | 1.5 s |

## What we got wrong

- The first test of a series approved the upgrade between two nights. With several cut-offs a day, the next night opens as the last is sealed. It took its books in the 5 s before the test run, and rightly ran under the old release.
- The log said that a test run was over before its finding was saved. A node that was killed at that line had not passed, and the attempt failed.
- Eleven tests of the flag day used this release and a made-up next one, since that needed no old binary. That path is gone, and with it a table that was kept only for it. They now run the real 0.3.0, in `tests/processes/test_flag_day.py`.
- The plan forgot a bank that was removed while it was away. It followed its removal under the old release, and then had no link to fetch its last results by. It now asks for notices too.
- A node that had not staged stopped refreshing its listener, which went on offering a night that the switch had dropped. Each filer that asked it first failed. It now offers none, and shows the new epoch.
