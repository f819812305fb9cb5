# The sender numbers a book's revisions

## The problem

Version 0.3.0 took the book whose request came last, and worked out which that was from what it could see. It had keys, their hashes in the log (*trails*), stamps that showed a lost disk, a day of
doubt after one, each request's age, a detector of pauses, and a file on the client's host. Each closed one way for a draft's retry to replace its correction. These stayed open:

| Story | On 0.3.0 |
| --- | --- |
| A draft's job without a key runs again | The draft is certified. No fault is needed |
| The draft met a stopped node, and runs again from another host | The same |
| The draft has two files, is refused, and runs again from another folder | The same, as the node hashed the request with its paths |
| The draft is refused once, and the disk is lost | The same, as the refusal erased the client's note |

A correction and the retry of a draft that the node never saw are the same request. So nothing that the node looks at can tell them apart.

## Options

| Option | Verdict |
| --- | --- |
| Mend each story | It was done some forty times: see `bugs/`. Each mend added a mechanism, and the first story has no mend |
| Compare-and-set on the standing book | A job that runs again reads the new number, and wins |
| The client sends the time | Two hosts' clocks differ, and a rerun has a new time. A user may still use the export's time as the number |
| **The sender gives a number, and the ledger takes only higher ones** | Chosen. Scripts that correct by a second `submit` break, loudly |

## What was decided on the way

**A repeat is an oracle.** "The same figures, or `taken`" lets a token that may only file test guesses. Version 0.3.0 rationed those to 16, and refused a job's new token. Now figures are compared only for
the right `read` or the first request's key. A salt from the node's secret alone would have needed no key, but a thief of that secret could then test guesses against the public label.

**The receipt has the label's digest.** The first plan checked a repeat against the ledger's label. But the session leaves the ledger with its result, and the certificate's digest also covers a header that a
lost disk does not have. With the label in the receipt, the key alone is enough at any later time.

**The input's digest covers the revision.** A peer that has only the certificate must be able to check the number that it signs. Old receipts and proofs are read into the same types, as revision 0, and keep their digests.

**Versions stay.** Peers ask for a bank's next dealing ahead of the log, by its version. A revision can be any number, so they could not guess it.

**The revision is a decision too.** The rule on `Deal` votes alone lost one story that trails had covered. A draft and its correction are filed before the night opens, the disk goes back to a backup
between them, and the draft is dealt. No receipt is broken by that, but the bank had said which book is newer. So each filing also posts its revision among the bank's decisions, which outlast a change of roster.

**The owner keeps the last eight dealings.** Keeping the upper half of the revisions was meant to stop a token from blocking a correction. It could still have used up the session's 64 dealings.

**Bare figures name their terms.** Keys also kept a retry of bare figures from being read in the order of new terms. The first replacement refused them after any change of terms, and a test of a table over the members
showed that this was too much. The second remembered each order that the bank had approved, and asked for the terms once there were two. A lost disk forgot that, and filed the figures in the wrong order.
It was one more guess at what only the sender knows. Now they always name the proposal, and the roster if an input goes by member. Neither client sends bare figures, so only raw callers pay.

**One answer on which book counts.** The node merged the engine's submissions, the archive's, the ledger and the result, and then rewrote the states that it had read. Submissions now live in one table that outlives
rosters, and the engine holds them against the certificate or the ledger. A submission is matched by its label, so a backup from before a book was dealt knows that book as its own. Version 0.3.0 said that it could not tell.

## What the simulator found

Its clients now run old jobs again, after restores too, and expect an exact answer. The first campaign showed a node that had the end of a night in its ledger, and not yet the result. It told the repeat of the
book that counted that the night was closed. It now says that it is catching up.
