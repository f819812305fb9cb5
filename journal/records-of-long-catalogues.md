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
