# The records of a long catalogue

## The problem

Every member stores every bank's records, and one record had the bank's position in every group, at 7 bytes each. A million groups among 100 banks come to 0.7 GB on each node every night, and fill a bank's cap of 1 GiB in about 150 nights.

## The decision

With more than 4,096 groups, a bank records only its positions in the groups that are or were in breach, and does so after the result. Its cells have always been recorded in that way.
The results choose the rows, and every figure has one width, so a record's length shows nothing of the book. Smaller catalogues are recorded whole and before the receipt, as before.

The price is that a bank which loses its disk gets its other groups' positions back only by submitting the same book again.

| What lost | Why |
| --- | --- |
| Only the groups that the bank holds | The record's length would show how many those are |
| The same, padded to a fixed number | The largest bank holds most groups, so the padding is the whole catalogue or the record is cut short |
| One fragment of the record at each member | It still grows with the groups: 21 MB a night on each node. It also needs a second way to store and repair records |

A night in which every group is in breach still has a record of 11 bytes for each group and bank.

## Whether any way fits the target's disk

Known issue 211 asks for the other groups' positions back. These figures are calculated, for a million groups at 7 bytes among 100 banks, where t is 33.

A record must not show how many groups its bank holds, so it has 7 MB whatever the book. It is confirmed once a quorum has it, of whom only t+1 need be honest. So each member must hold at least a 34th of it.

| Way | Each node, each night | Each bank sends | Verdict |
| --- | --- | --- | --- |
| Whole at every member, as in 0.5.0 | 700 MB | 700 MB | It fills 32 GiB in 49 nights, with no night running |
| The same, for the newest night only | 700 MB in all | 700 MB | It mends one night, and takes a link of 1,000 Mbit/s for 6 s |
| Whole at t+1 members | 238 MB | 238 MB | It fills the disk in 144 nights, and one lost disk beside t liars loses it |
| A fragment at each member, of which any t+1 suffice | 21 MB | 21 MB | This is the least possible. A year takes 7.5 GB |

So we cannot argue that no way fits. Fragments do, for a consortium that discards results after some months. They are not built. Members bring each other up to date by comparing records, which assumes that all hold the same bytes. Fragments need a repair of their own after a lost disk, and must be coded anew for each roster, also for banks that are down or have left. The issue stays open for that work.

A cheaper step would make the limit of 4,096 groups follow the number of banks. At the same cost to each node, four banks could record 102,400 groups whole. That does nothing at the target's size.
