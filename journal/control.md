# A policy, two persons and a signed audit log, all outside the ledger

## The problem

A trial of 0.5.0 as a new user found four gaps. One `approve` token gave its bank's vote to a program that shows every book. Tokens never expired.
Two lines were deleted from `audit.log`, and nothing noticed. And a bank was not told of a roster that replaced its own key, or that its timetable differed from all the others'.

None of this needs agreement between banks, so no rule of the ledger changed. The options below were weighed by reasoning, and only the chosen ones were built.

## The policy

| Question | Options | Choice |
| --- | --- | --- |
| Where is a book stopped? | At the API alone, or in the engine too | Both. A book may be saved before its night opens, and the policy tightened before it is dealt. Withdrawing such books at the start would race with the log, so the dealer asks a predicate |
| What does a missing `programs` mean? | Any program, or none | None once `disclose` is set. Otherwise one added output line turns the clearing job into "another program", and escapes the limit |
| How is a reader named? | By name, or by key | By key. The proposer chooses the names |
| Does the node compute a forbidden night? | `hold` would make it idle | It computes. Idling would count as a fault against everybody, and protects no figure of this bank's |

## Two persons

| Option | Why not |
| --- | --- |
| Each handler checks for itself | A new route would be open until somebody remembered |
| A middleware holds the request's bytes | The same bytes can come to other terms: "the order's job", or a query's newest nights |
| A typed action for each change | It would repeat eight handlers, and each new option would have to be added twice |
| The second person only permits, and the first runs the command again | The permission would lie around for one person to use at a time of their choice |

Every change already passed `authorization::exercise`. That now refuses any request whose route is not listed as needing one person, unless the handler has shown its resolved terms to `persons::agree`.
The last confirmation runs the saved request through the same handler, and the digest must come out the same. So a handler that forgets the call is shut, not open.

Waiting changes are files. Keeping them in memory would have made restores trivial, but loses a request at each restart. A restored file is harmless: it still needs a second person, tokens that the ledger lists, and a revision that has not been ended.

A script that gets exit 3 runs again, so a request that is done passes for a day as a repeat. That is safe only where a revision keeps it from undoing an ending. Holidays and staging have none, and so wait anew.

The first idea for tokens of 0.5.0 was to count them as the owner's. But Anna may hold one beside her own, and would then be two persons. They now count for nobody.

The first idea for the first two persons was to let the owner make tokens alone while fewer than two exist. A revocation needs one person, so the owner could always get there. There is no exception now: they are made before the setting is.
The owner still saw every secret that `token new` printed, so `token secret` and `--digest` let a person keep theirs. The plain form stays, and the manual says what it costs.

## Expiry

A saved high-water mark of the clock would go back with a restore. So an expiry that is seen becomes an ending in the ledger, by the path of a revocation. The token keeps its revision on the disk, so that an old backup's token cannot end its successor.
The cost is that a clock which is wrongly ahead ends tokens for good. Waiting for the peers' clocks would avoid that, but a token that was refused could then come back.

## The audit log

| Option | Why not |
| --- | --- |
| A plain hash chain | Anyone who can edit the file can compute it again |
| A keyed hash | A rotation erases the old key, and the old lines could no longer be checked. Signatures need only the rosters |
| Sign only the head | After a crash the node must go on from a line that the head lacks, and could not tell it from a forged one |
| The head in the archive | The check would need a running node, and each reading of a result a commit |
| The head in the ledger | It would stop a rollback of the whole folder, but costs a vote for each line and shows the others when a bank is busy |

So each line is signed, and a signed head lies in two places. A rollback of all three files shows only against a digest that was kept elsewhere. A reading of a result now costs one sync, as the line must be on the disk before the head names it.

## What awaits a bank

The ledger has every bank's vote on the next roster, but only as a fingerprint. Nodes already served the file to a member that had lost its disk, so every node now asks for it.

The ledger has no timetables. Comparing the cut-offs of others' approvals would warn only twelve hours before the night, and adding the timetable to the standing terms would change every order. So nodes tell each other their timetables on the link.
They compare a year of nights and not the texts, since London and Lisbon agree, while London and UTC differ only from spring. A warning needs more than t members, so liars cannot raise one.

## A trial by the manual

A model that had not written the code took seven banks, a publisher and twenty filers to a first night, replaced a member, and ran three more nights. All 108 jobs exited 0, and each night's net was right.
The column for 0.5.0 is counted from its manual, and was not run. Both have only a quorum approve the roster and t+1 banks review, and both count a file once for each firm that must receive it.

| Step | Commands in 0.5.0 | Now | Files by hand in 0.5.0 | Now |
| --- | --- | --- | --- | --- |
| Set-up | 89 | 89 | 39 | 39 |
| Each night, with the filers' proofs and reports | 67 | 27 | 0 | 0 |
| A new member | 13 | 17 | 6 | 2 |
| All of it, with four nights | 370 | 214 | 45 | 41 |

A filer's night was three commands, each with the night's name and three addresses. It is one, with neither. All twenty filers had been given only the listener of the member that left, and none had to be told.
The four further commands for a new member are `proposals`. **The set-up has not become shorter.** Its files are six cards, six rosters, seven cards of the publisher and twenty rows of the register.

The trial changed two rules of `filer night`. Another model read the first, and found the two tests whose inputs it changed stricter than before.

| First rule | What was wrong | Rule now |
| --- | --- | --- |
| t+1 bulletins name the night | An honest member may have another time zone or its own holiday. With it, t liars could name tomorrow's night, or a holiday | Also, 2t+1 must not dispute the date, and a holiday needs 2t+1. Asking 2t+1 to name the very night would stall filers when t are down and one more has a holiday |
| Wait for a night that has not opened | If t+1 banks had cancelled it, a bank's job ended at the cut-off, and a filer's never did | A listener refuses such a night after its cut-off |
