# The gate before a switch of release

Since 0.6.1, [version 0.5.0 cannot stage at all](bugs/kept-night-crossed-from-the-first-build.md), which ends the search under "A night that starts keeping after the staging".

The old release closes its own epoch, and no later release can change how. Release 5 could close in states that release 6 cannot take over: known issues 35, 150, 151 and 152, each with a test that failed.

- A member lacked its shares of a kept night. It then counted among the t for that night, so one more fault lost the night (35).
- A publisher's night waited on older tables, or behind a later night. Release 6 built it again, which dropped votes to extend (152), left it without a quorum after one vote to cancel (150), or counted it twice in the tables' age (151).

The same loss of kept shares would come back at the switch from 6 to 7. Release 6 lets a late member read the old epoch's dealings, but that member runs the new release's code, and release 7 deals in another way.

## The decision

The vote `Stage::Ready` is each member's own. So a bug-fix build can withhold it under the same rulebook, and versions 0.4.2 and 0.5.1 do. Both give the same rulebook as their first builds, and ran nights in mixed rosters with them.

1. A member is not ready while a kept night lacks a holder or is being folded, or while a session that keeps could seal before the approval lapses. Version 0.4.2 also waits for the two kinds of series night.
2. While its vote is on its way or stands, and after the choice, it casts no vote for a fold, and none for the seal of a session that keeps. A new base needs a quorum of such votes, which shares an honest member with the quorum that is ready.
3. The next release names the conditions that it needs in its probe's output. A node refuses to stage a condition that it does not know. Until its probe has passed, a node assumes that the gate is needed.
4. The node names the conditions that it can keep to: in an environment variable for the probe, and in the test run's order. Version 0.5.1 fails the test run of a build that names none. Release 7 refuses 0.5.0 only if something keeps.

The price is that a dead or lying member holds the switch up until the kept nights expire, or a quorum runs `forget`. That loses a night by consent, where it was lost by accident before.

## Options that lost

None of these was built. They were weighed by reading the code.

| Option | Why not |
| --- | --- |
| Mend it in the new release | The shares are gone by then, and so are the terms that the dropped votes named |
| Wait longer for holders after the choice, in `may_cross` | No session opens after the choice, so one liar could stop the consortium there. Before the choice, the approval just lapses |
| Let the probe judge the ledger | The lasting state has no holders, and the probe runs days before the choice |
| A rule in the ledger | That changes the rulebook, so it would itself need a switch |
| Always gate, from 0.5.1 on | A later release that deals alike would lose release 6's tolerance of a dead member for nothing |
| Tell the probe by an argument | A probe that predates the argument would refuse it |
| Refuse 0.4.1 already at the staging | A node that has missed the switch must still be able to stage and follow. So 0.5.1's probe only warns, and its test run fails |
| Keep release 6's way of dealing in release 7, for reading | That is a second copy of the dealing, for one switch |

## A night that starts keeping after the staging

Version 0.5.0 has no gate, so release 7 must make sure that nothing keeps. It looks three times: at the staging, in the test run, and in the probe that follows the test run. A member says that it has passed only after the last.

The first plan was to rely on that last probe, which is given the ledger's state. But it runs just after the engine has restarted, and a test showed that the ledger may still be empty then. So the check also searches the archive: for an order that keeps, the description of a kept night, and an unfinished proposal that keeps.

One way is left. After the test run, t+1 banks on 0.5.0 would have to approve by hand a session that keeps, with a cut-off before the switch's time, and that would have to seal before the choice. Any other session is held back from the approval on. Such a night crosses as in 0.4.0: a member that is late with its shares counts among the t.

## What went wrong on the way

- The design withheld only votes for folds. A vote for the switch can also be overtaken by a first base, so the seal of a session that keeps is withheld too.
- One of the simulator's four seeds for kept nights stalled under 0.4.2, as a silent liar never held a night. That is the price named above, so its operators now vote to forget such a night, as the manual says.
- The first version put the ledger's half and the member's half in one file, which made a circle of imports.

## Tokens at an outdated node

This is known issue 53, which came with the same two builds. An outdated node that restarts has no ledger, and its disk may be a backup from before a revocation. The signed lasting state gives its tokens as of the switch.
The notice now also lists the members of which the answering node has seen no block, and no change of a token, since. Once a quorum of the others list the bank, each under its own link key, no later revocation can have been confirmed.

Blocks alone would not do, as the log forgets old ones. The ledger alone would not do either, as it may not have ordered a block that it has. A member lists nobody once its own epoch has a successor, since the bank might have decided something under that.
The node asks all at once, and then with a pause that doubles up to 64 s. Asking one random member each second, as for other notices, would take about 110 s to hear from 67 of 99, by calculation.
