# What a record promises

**Partly outdated:** there is now [a floor](records-floor.md).

**Decision.** Nothing that needs a record succeeds without it. One record names the bank's recovery key, and sealed results and blanks have caps of their own.

## The problem

Models acting as testers got a receipt and an order with no record, a reseal that only one disk had, records under a retired key, and a bank that an approval of a roster barred from filing.
Each came from an exception: acks waived at the cap, a key inferred from other records, a wish that lived in memory, and one cap for unlike things.

## Options

| For | Option | Verdict |
| --- | --- | --- |
| The key | Infer it from the sealed records | A bank with none has nothing to compare |
| | **A blank record that names it, from the first start** | Any other key is in doubt, and any record under another is due. So no wish needs saving |
| Records that a reseal cannot reach | Succeed, and mention them | The next step is to destroy the old key |
| | **Take the new key, exit 4 and name them** | A bank that has lost both disk and key sees that until it discards those nights |
| A job that several results share | A record for each job | Cleaner, but signed records of 0.4.0 cannot be converted, so both ways would be needed |
| | The job in every record | Ten times the room |
| | **Keep a discarded result's record until none rests on it** | It outlasts the discard only while the disk lacks the next result, and stays sealed |
| Sealed results | Refuse an approval whose results do not fit | It could bar the removal of a dead member |
| | Blank them when the approval ends | It only saves room, and they may be the last copy by then |
| | **A cap of their own** | It also frees a bank that 0.4.0 has filled, with no conversion |
| Blanks and receipts | A floor, below which holders drop all | The right end, and the cure for a thief's pieces too. It needs new messages, and is not built |
| | **A cap of their own** | A discard gives all its room back, for about 13,000 nights |

## What it costs

A liar can make each member hold 2 GiB and three times 65,536 heads, where it was 1 GiB and 65,536.
A bank whose cap a thief of its key has filled, with a lying member's help, cannot file until a floor exists. Before, it filed with no records.

Commit e3790b6d has such a floor, with its design and tests. It is in the history but not in the product, as it has had no second reader, tester or full run of CI.
