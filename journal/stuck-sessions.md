# Sessions that do not finish

> Who may vote to abandon, and who signs, [has since changed](bugs/record-2-result-and-abandonment.md).

## Nights without books

Eight holidays filled all eight places, and the ninth night never opened. Sixteen nights that missed their
approvals did the same to a bank's own list.

| Option | Against it |
| --- | --- |
| Cancel a session some time after its cut-off | It discards receipts, and a timer would decide. |
| More places | Each holds a night's stock on disk, and they fill too. |
| **Park it: drop its stock, keep its books** | A night that files late makes its stock after the cut-off. |

An overdue session is parked as soon as a later one opens, not only when places run out. Otherwise seven
holidays' stock would lie on the disk, and the next night would be refused for lack of space. Only a
cut-off that is still to come wins a place back without books, or a forgotten session would make its stock
anew after every night.

One that has no book at all lapses, but only when more than eight are open. Lapsing at once would burn a
night whose banks are merely half a day late. A liar's book keeps a parked session from lapsing. That costs a
plan in memory for each such night, until a quorum cancels it.

## Clock errors

A vote to seal stood for ever, so errors of 3 s at different banks added up to a quorum. Withdrawing the
vote is not enough: while the log is stalled, the votes queue and are ordered before any withdrawal. Comparing
with the monotonic clock is not enough either, since a jump must be believed in the end. So a jump is believed
after 30 s, and a vote is withdrawn when the clock is back.

## Abandoning

The verdict's encoding cannot change, so an abandonment is a verdict on the outcome with no statuses, which no
real one can be. Fetching, serving and verifying needed nothing new.

A plain withdrawal is unsafe: a vote cast before a restart can be ordered after its own withdrawal, when the
member has signed the result. A final withdrawal is safe, but t+1 of them would make the session impossible to
abandon. So each member counts its changes of mind, and the highest count stands.

A member counts as a signer as soon as it has saved the outcome. Recording each signature would cost another
sync on the path to the result.

At first a member that had voted did no more work for the session. One vote and t deaths then stalled it, and
whoever had the outcome could not join the vote. So now only the ledger's decision, or `hold`, stops the work.

If more than t members hold it, up to t have the outcome, and liars hold back, neither verdict may find a quorum. The stall says who
has voted.

## What a node can afford

The plan's estimate is held against the host at approval. A node that did not approve makes the same check, and
stands aside. Memory is checked for each session alone, though several may be open. The estimate is not a bound,
so `hold` lets an operator start a node that a session crashes, and vote.

The limit on work, 2^36 array entries, is a round figure and was not tuned. The job that froze
nodes has 3.7 times as many, and the yardstick's 10^8 multiplications are 700 times fewer (both calculated).
