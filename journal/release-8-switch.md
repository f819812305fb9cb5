# The switch to release 8

## The problem

Release 8 must take over from both builds of release 7, and still open the folders of all seven earlier releases. Release 7 had two binaries in its package, and read the lasting state of release 6.

## What a package holds

| Option | Verdict |
| --- | --- |
| Releases 7 and 8, as before | No. Only release 6 converts the folders of releases 1 to 5 |
| Releases 6 to 8 | A single bank could follow. A whole consortium of release 5 could not, since it must run that release to vote its way out, and would need an earlier package |
| Release 8 also reads release 6's state, so that a bank skips 7 | No. The binary of release 6 stages only the release that follows it, and two sets of frozen types would have to follow every change |
| **Every release from 5 on** | Chosen. Each binary knows only the one before it. The package has four binaries, and `deploy/package` builds four. The tests already built as many |

The wheel keeps two releases, since a client's folder needs no vote to move on.

`tidewater` hands a folder that is further behind to the release before its own, which hands it on. So what release 7 knows of release 6's gaps stays in release 7, and that code is gone here.

A bank that has missed several switches stages each in turn. I first wrote `upgrade wait 7` into those steps. It exits 4 if the node has already heard of release 8, and names the next step, so the page now uses `status`.

## Kept nights

The conversion keeps the dealings of a base that some member lacks, where release 7 dropped them. So release 8 asks for no gate, and [a dead bank holds up nothing](bugs/dead-bank-held-up-the-switch.md). The price is that this release may not change headers, Δ, blobs or shelves of a kept night's masks.

## A long night in the test run

The old release ends a test run after ten minutes, and a register's night among 100 takes about as long.

| Option | Verdict |
| --- | --- |
| Only the shortened night | Release 7's choice. It never deals a book in pieces, and shows nothing of the true night's memory |
| Only the true night | No. A slow consortium could never switch |
| More time | It cannot help the switch from release 7, and a binary that hangs would stop all nights for longer |
| **The shortened night must end, and the true one then runs for the time that is left** | Chosen. A crash or a failed night counts, and lack of time or room does not |

A consortium with a long series now pauses for up to the ten minutes that the guide names, where the shortened night took under one. This has run among four nodes, and not at the register's size.
