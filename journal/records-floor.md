# The floor of a bank's records

**Decision.** A serial begins with its key's era. After a rotation the bank signs its records again, and then a floor, below which every holder drops and refuses its pieces.

## The problem

A thief of a retired key could, with one liar, replace a bank's records or fill its cap for good. Blanks were never dropped either.

## Options

| For | Option | Verdict |
| --- | --- | --- |
| Retired keys | Refuse them at the rotation | A bank that has lost key and disk could not get its records back |
| | Pin a digest of the records in the ledger | That bank cannot compute one, and it needs a vote and lasting state |
| | **A floor, as one more record** | No new message, and it clears blanks away too |
| Ranking | A key's number in each version | Signed heads of 0.4.0 cannot be converted |
| | **The top 16 bits of the serial** | Serials of 0.4.0 are times, and so of era 0 |
| A record of several pieces | Its first new piece drops the old ones | A disk that is lost meanwhile would lose the record |
| | **Pieces of the same bytes replace each other singly** | |

A floor erases what the bank does not know of. So the bank first hears every peer, or after a minute all but t of each earlier roster's remaining members.
If over t newcomers joined at once, the members before them count as unheard once they have left.
It leaves out records that no honest node makes and no discard would reach, such as those of an unknown roster.

## The second reading

Another model read it for ways in which a floor drops an honest bank's records. It found these, and each has a unit test but the last two.

| Way | Mend |
| --- | --- |
| Two of four members are replaced while the bank has an empty disk, and the fourth is then down for a minute. The newcomers had caught up from each other, so the floor erased all | The rule above. A silent member can then hold a floor up until it is replaced, and the log names it |
| Replaced records, from a liar or a holder that was away, fill the cap of a restored bank. True pieces were refused, and their peer counted as heard | A peer is compared with again once a refused piece would fit |
| A floor made under a clock that ran ahead comes back late, after a lost disk, and drops newer records | Each serial is above all that the bank has |
| A node that lacks the first rosters took their records for a thief's | It signs them again |
| A retired key's extra piece hid a whole copy | Only the greatest version's head counts |
| A start dropped pieces by the eras of one roster, before it had the lineage | It waits for the lineage |
| A leaver that was restored without `history.json` fetched no record | It needs no eras |

It found no fault with a restored backup, a disk that is lost during the pass, two rotations in a row, or the serials of 0.4.0.

## What it costs

Each rotation sends the bank's records to every member again. A holder keeps 48 more bytes in memory for each piece.
A newcomer fetches no record until it has the rosters before its own.

## What it does not do

A thief who acts before the floor is the bank, for all that anyone can tell: a bank with an empty disk has only the old key's word for what its records were.
If its pieces pass for those of a true night, they go when the bank discards that night.
