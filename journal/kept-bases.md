# Kept values as bases

No kept night makes way any more, and parked books leave room for a night: see [room to keep](room-to-keep.md). No switch waits for a base's holders, and the simulator gives a night up only for a lost disk: see [former bases](former-bases.md).

## The problem

A second question about a night needed every bank and filer to file again. To keep its arrays shared, each honest member must be able to get its shares later: after an absence, a cheat or a lost disk.

## The options

| Option | Why not, or why |
| --- | --- |
| Save the plain shares at the end of the evaluation | At the certificate only t+1 honest members may have them. Beside t liars they decode nothing |
| Keep every book's dealing, and evaluate again | A hundred times the disk, and a filer's dealing is gone after its fold |
| Open z = x + g before the result | A further 8.8 MB for each member after the cut-off, by calculation |
| Open z in the annex | Chosen. The result waits for nothing, and the filers' base, exposure and empty fold serve as they are |

## What the first design had otherwise

- **The night was to stay among the sessions.** About fifty places walk those for places, results, receipts and the end of an epoch, and each would have needed an exception. The keeper is a session in a map of its own. It has a new id and the old context, so the dealings' keys still hold, and members copy their Δ over once.
- **Plain shares were to be worked out from the base.** A member may switch epochs on a peer's certificate, without the last commits. So it saves its shares with its vote, under the lot's name, and erases them once the ledger has a later base.
- **A manual night was to expire by each member's time of delivery.** A lost disk would have started that wait again. The ledger now has one date.
- **The count of reads was to live with the base.** Two queries on a night that was still open would both have named zero. The ledger lists a night from its opening, and a session never reads a night that did not count it.
- **Kept nights were to take at most a quarter of the disk budget.** A night that needed more than three quarters would then have waited for days. They now make way when such a night is approved, and when a further one is kept while it is open. At first that held for overdue nights too, so a parked one that nobody meant to run erased kept ones. It now takes their disk only once a quorum has submitted for it. They make way at no other time, so a budget that dips erases nothing by itself.
- **The store was to have an owner, like the others.** A rename then locked it. But with no owner, a member with a copy of another's store sent that one's shares, which t liars can solve for the secret. Each night now names its first roster and the member's position, and another's is erased and regained like a lost disk. That waits for the seal: a switch may drop an unsealed night and reopen it, and a restored ledger from before took the member's own shares for a stranger's.

A keeper's tasks rest while it has its shares and nothing is under way. Otherwise each turn would walk up to 6,400 dealings, and 256 MiB of masks would stay in memory.

## A base just before a switch

Only plain shares cross an epoch, and the crossing needs 2t+1 true ones. A review found that a liar could time a fold to the switch: slower honest members erase their old shares, and leave before they have the new. The simulator reproduced it, and a plainer case too. A change that is chosen during a night closes the epoch with that night's last vote, just after its first base.

| Option | Why not, or why |
| --- | --- |
| No fold near a switch | A change need name no time, and a liar's vote may complete its quorum. It also misses the first base |
| Hold `Ready` until the keepers are quiet | A keeper is quiet from the moment of its new base, and a liar can keep one busy |
| Cross from the older base | It misses the first base too, and a member that the fold was for has no shares of that |
| Sign the epoch's end once all hold each base, or it is two minutes old | Chosen. A closed epoch's bases are fixed, and its keepers still serve fragments and hear complaints. So liars cost two minutes at most |

That takes one more vote of each member for each base, and `kept` now lists the true holders. No rule can wait for every honest member, so one that is slower still counts among the t. The age of a base is saved. When each process counted it anew, a needed member that restarted every minute never signed.

Seeds with handovers stalled when a night met a second switch before it had crossed. The simulator first put such switches off, which hid the case. More than t members had failed for that night, and only the simulator waited: it wanted every member caught up in the closed epoch. The switch itself ends, and the night crosses after it if enough holders are back. So the simulator now excuses just that lack, until the next epoch.

## A seed that was too slow

`seeds kept --from 105 --count 1 --largest 7` ran a cold night and two queries over links of 4.5 s a hop, and missed the simulator's 1,800 s. The first guess was that three such sessions simply take that long. A timeline showed about 250 s in which the night only opened its annex, three pieces at a time, while a query waited. With a whole step in flight, the run takes 1,535 s. Under the real limits, that matters only to an annex above 12 MiB.

## Not built

A change of members forgets every night. To cross it, each member would deal the same masks twice, at the old points and the new. That needs a new check in the dealing, which no cryptographer has read.
