# Sealed records

**Partly outdated:** see [what a record promises](what-a-record-promises.md) for the cap, the choice of key and old results, and [the floor](records-floor.md) for retired keys.

**Decision.** Every member holds every bank's records: a map of signed pieces outside the ledger, which parties repair from each other. A bank seals its secrets in them to an `age` key that is not on its host.
The same map carries receipts, in place of their copies and of the table of versions.

## The problem

Under 0.3.0 a lost disk took the bank's proofs, its positions and its standing orders. After a rotation it took its private outputs too, and once a roster's other members had left, its results.
`tests/processes/test_recovery.py` shows each of these with that release's binary. The manual said that peers could not give secrets back without giving them to a thief of the node's key. That holds only while the bank has one key.

Receipts had two mechanisms of their own, with 588 lines, four requests and three tables. Only a roster's own members held the copies.

## Options

| Where | Verdict |
| --- | --- |
| An object store | One more option that is off by default |
| Whole books in the records | One stolen recovery key would open every book, and a night would take 140 MB at each node (calculated) |
| A hash chain for each bank, with its head in the ledger | Exact completeness and no signatures. But each record needs votes, acks for availability, and a place in the state that crosses rosters |
| A signed manifest for each bank | One signature, and cheap to compare. But a restored bank forks its manifest, and a holder that takes the fork drops records. A book's record would need a second path, as the manifest grows by 60 kB a year (calculated) |
| **Signed registers, where the greater version wins** | A node that has lost its disk can destroy nothing, since it writes only what it has. Merging needs no order |

**Before the ack.** The first draft put the records in the tail of the dealing's header, as a docket is. But a judge takes a header from the complainer, who could strip the tail, so the tail had to be compulsory.
It also put a write to the archive between the log's word and the ack. Now every member keeps one request waiting at every bank, which answers it in the turn that deals. The record is then stored before the log has named the book.

**A wrong guess.** News first carried one piece's worth at most. The simulator's pieces are 1 kB, so a book's records took several round trips there, and acks came late. An answer now takes up to 1 MiB, whatever the size of a piece.

**Comparing.** By bank, each night would change all n digests, and one missing piece would list a bank's whole history. By night, a summary is 36 kB a year (calculated), and only the nights that differ are listed.
It runs when a link is made, so an idle consortium sends nothing.

**Discarding.** If each holder dropped records with its own copy of the result, holders would differ for good, and newcomers, who have no old results, would never drop any. So the bank replaces each record with an empty one.
It does so only on positive knowledge: a discarded result, another input in the certificate, or a session's ending in the ledger.

**The cap.** Evicting the oldest would have the bank seal them again at each start, and evict newer ones. So a holder refuses what is past 1 GiB, and acks a full bank's books without records.

**Refusing a book.** At first a full bank, or one whose restored `keys/` had an old recovery key, went on filing, so as to miss no night. Its receipts then stood for records that nobody had, or could open, and only a log line or `doctor` said so.
Now its own node refuses a new book in both cases, and names the cure. A repeat is never refused. A book that comes before the node has compared records with its peers is taken, but its records, and so its receipt, wait for that. Refusing those too broke eight of the simulator's stories, which file as soon as a node is active.
To refuse at the cap whatever fills it lost, since a bank whose key was once stolen could then never file again.

**Retired keys still sign.** Taking their pieces only on the word of t+1 holders would stop a thief of one. But a consortium that grows from 4 to 13 has only four holders, where it would need five. That trades a loss outside the fault model for one inside it.
A piece counts as at least 16 KiB, which bounds the index to 65,536 entries a bank.

**Receipts.** The plan was to let the certificate replace a lost receipt. But a job whose node dies between the acks and the receipt is just the one that retries, and its key is checked against the label.
So what the log will say of a book goes out with its opening, unsealed. With that, a restored node asks for its receipt by the usual request. The certificate stands in only once that roster has ended.

**Orders.** One record for each prefix has a window in which it and the ledger name different orders. One for each order leaves an empty record for every day. Two for each prefix have neither fault.

**Two faults that a tester found.** The node first sealed all again whenever its key had changed. A restored `keys/` with no recovery key, or a retired one, then silently took every record from the custodian. So that now takes a command.
Taking the keys from peers would be automatic, but a thief of the node's key could then plant his own. And an order's record was not padded, so its layout's range showed the size of the book by its number of digits.

**A key in doubt.** At first only books waited while the bank's records showed another key, and those of a consortium's first night did not even wait to see the records. We had guessed that there were none yet, but an order's
comes earlier. A test then opened an order, positions and a note with the retired key. So the rule is now in the one function that seals, and the contents wait on the disk until the key is put right.

**Old results.** A job is nine tenths of a result, and seldom changes. So a sealed result leaves it out if the one before has the same.

## What it costs

| | For each bank and night of 2,000 groups (calculated) |
| --- | --- |
| Before the ack | 14 kB of positions and 0.5 kB more, with a header of 1.7 kB on each of two sealed records |
| After the receipt | The receipt, 4.6 kB among 100 banks, as under 0.3.0 |
| After the result | Up to 10 bytes for each cell in the report, and a header |

So a node among 100 stores about 3 MB a night. No message waits for a record in a healthy night: `records_come_before_the_log_names_their_book` checks that.
An order holds its job. If every bank sets one with a catalogue of 4 MB each day, that is 400 MB sent and stored at each node, of which the next day's takes the place. The time on a WAN was measured only [with the other changes](cost-of-bookkeeping.md).

## What it does not do

Whoever has one of a bank's signing keys, also a retired one, and a member to carry its pieces, can replace that bank's records. Refusing retired keys would keep a holder that was away from ever getting the last versions under them.
