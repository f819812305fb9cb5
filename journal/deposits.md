# Deposits that outlast a roster, within a room

## The problem

A *deposit* is the long tables of a standing order, which [members keep once for all banks](shared-chunks.md). [A second reading](review-of-the-reserve.md) left three faults open.

| Fault | Cause |
| --- | --- |
| Known issue 163: a restored member of a new roster was caught up without tables that had been reported as secure | Their holders ended with the epoch |
| Known issue 162: a liar could keep 2 GiB on each disk, have 256 MiB fetched every 10 s, and keep a slow member from catching up | Each member counted a bank's room by itself, and waited for whatever a quorum held at the moment |
| False words on four short documents blocked a bank's fifth order | Anybody's word started a fetch, which counted as 256 MiB |

The last two have one cause: the ledger did not know which tables are long, or how long.

## A new roster

| Option | Verdict |
| --- | --- |
| Hold the change until enough of the new roster have the tables | No. Newcomers fetch nothing before the change, and a liar's order could hold it up |
| Do as records do: wait until all but t peers say that they lack the tables | No. It needs no lasting state, and nobody can wait for ever. But it needs a new exchange, and answers go stale while peers are restored in turn. A majority of newcomers would also tell each other that they are done |
| Carry only a flag | No. After two quick changes all honest holders may have left, and all would wait for a liar |
| Wait whenever over t members have said that they hold it | No. A roster that grows raises t, and so would end the wait |
| **Carry the holders' names, and keep the flag while over t of them stay** | Built. Here t is the old roster's |

The earlier verdict on carrying the holders was that all honest ones may have left. That was a wrong guess for one change, since 2t+1 members must stay. It is true of two, and the count covers that.

## The room

| Option | Verdict |
| --- | --- |
| The order itself states the length | No. Orders of release 6 have none, and the type is in every stored decision |
| At most four long orders for a bank | No. It would refuse a fifth of 2 MiB, which release 6 took |
| Holders state the length, and t+1 of them fix it | No. The first t+1 would still fetch blindly |
| **The bank states it in a vote of its own, which makes the deposit** | Built. Its engine does that for any long tables that its order names, so orders from release 6 need no step |

A liar may order an honest bank's tables and state another length. So the length is part of a deposit's identity, and of the request for it. With one request for both, the first length would have capped the other's answers.

Members no longer count anything, and short tables have no deposit to vouch for. One bank's deposits take at most 1 GiB, where they took 2. The pause after a fetch is a second for each MiB, as for publications, so a liar causes 1 MiB/s where it caused 25 (calculated). The price is one more round of the log, and that an honest bank which replaces 140 MiB of tables at once waits 141 s for the new ones to be secure.

## Safety

Assume, as records do, that at most t members lie or have yet to catch up. The claim is that an honest member always has a secure deposit.

1. When it becomes secure, a quorum has said that it holds it, and over t of those are honest. They keep it while it exists. Its number is never used again, so no late word counts for tables that were dropped.
2. A holder that loses its disk finds its name in the ledger, and has not caught up until it has the tables again. If its word is still on its way, the deposit is older than its new start, and it waits for that reason. So restores in turn leave an honest holder.
   [The second reader](review-of-the-last-changes.md) saw that this missed a disk that is lost before the deposit is secure. Such a holder cannot wait for tables that perhaps only liars have, so it takes its word back with a vote, `LostDeposit`. Until that is ordered it has not caught up, and so counts among the t.
3. A member that started before the deposit existed, and never said that it holds it, does not wait. It was not counted in the quorum.
4. At a change of roster at most t members are not holders, and 2t+1 stay. So over t holders stay, the deposit stays secure, and one of them is honest.
5. Every member starts anew in the new roster, and so waits for the tables and for its own word to be ordered. So at the next change at most t are not holders again. Without the wait for the word, a member could be caught up and yet not be counted.

An order of release 6 has a whole record and, at first, no deposit. If the record is sealed again before the deposit is secure, it stays whole. Waiting in place of that was the first idea, but `recover --reseal` would then have needed a second condition for its success.

## Liveness

- A member waits only for secure deposits, and for its own votes to be ordered. Each such deposit has over t holders that were members of the roster whose t that is, so one is honest, and the search asks every holder in turn.
- It waits only for those that existed at its start, or that it holds. A liar can end those, but add none.
- An honest bank's fetch waits only for the turns of that bank's own deposits. A false word adds one peer to ask.

[A second reading](review-of-the-last-changes.md) found that liars' unfinished answers broke the first of these, which is fixed, and a gap in the first two steps above.

If more than t fail, all honest holders can lose their disks. The members then report that they lack tables until the order is set again or cleared, or its bank is removed. That stops no night. A holder that moves to a new folder counts as a lost disk.

## Not done

Deposits are still outside the disk budget, like records. A liar can have 5 GiB stored in all, where it had 6.
