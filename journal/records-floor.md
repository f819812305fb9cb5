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
It leaves out records that no honest node makes and no discard would reach, such as those of an unknown roster.

## What it costs

Each rotation sends the bank's records to every member again. A holder keeps 48 more bytes in memory for each piece.
A newcomer fetches no record until it has the rosters before its own.

## What it does not do

A thief who acts before the floor is the bank, for all that anyone can tell: a bank with an empty disk has only the old key's word for what its records were.
If its pieces pass for those of a true night, they go when the bank discards that night.
