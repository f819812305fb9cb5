# One rule for the layout that a sender meant

## The problem

For the second round running, testers (models) had a short certified as a long after a restore. They showed it in three ways, and a fourth had a sound job exit 2. All lay in `choose_layout`, which had a case for each thing that a disk might remember.

- A withdrawal was known only to the disk. After a loss the withdrawn layout came back, and after a restore a book looked withdrawn that was not.
- A book that no peer had heard of left no trace, so its repeat passed for a first try.
- A job that resent its book needed the order to have revision 1.

The hard case is the second. A node that comes back from a backup cannot tell that from a restart. So no fact on its disk can say that no book was lost.

## The rule

A book is filed only if every layout that its sender may have meant gives the same figures. Those are the present one, any in a record of that revision, and any that the order has replaced since such a book may have been taken. The same request as a record's means that record's layout, unless the ledger shows that the bank may have taken the book back.

## Where the earlier layouts are kept

None of the options that lost was built. Each was tried on paper against the testers' scripts and the existing tests.

| Option | Verdict |
| --- | --- |
| Refuse whenever the order was set after the night's approval | No. Mending a layout and correcting the book is plain use, and needs no restore |
| The same, only if the node has started since the approval | No. An order that is set again with the same layout, and a restart on the same day, would cost the bank its night |
| A table on the node's disk | No. A second lost disk, or a backup, forgets it |
| A book's record with no book | No. Peers hold a night's notes only once it has opened or has a book, and 0.6.0 would take it for a book |
| A mark on the client, for `submit` too | No. It is lost with the host, and the API's users have none |
| **A note in the order that replaces the layout** | Chosen. No book is read without the order, so the note is there whenever it is needed |

`schedule set` is the one moment at which the node has both layouts, and knows whether it has started since the night began. The note names the old layout for each night that has a book or such a start. If the disk lacks the old order, it says that the layout is lost, and that agrees with no book.

The stored order has no field to spare in this release. Its text of layouts already had a second entry, for earlier terms, so the note is a last one. 0.6.0 takes it for a layout that does not fit, and may copy it into its next order. So the note names its own revision. Without a valid note, the node knows only the present order, and falls back on the job's mark.

## What keeps it from refusing sound books

The node reads the book with each rival. One that gives the same figures is harmless. So is one that refuses the file under the same terms, since no earlier try can then have been filed with it. A new export with new columns, or a wider range, therefore meets no doubt.

The first version refused any book that followed a `cancel` and a new layout, as the testers had proposed. That broke the plain way to mend a layout, and its test. The note now says that the layout was replaced while the night was cancelled, and no restore hides that.

## What it costs

- A book with a rival is read twice. Other books are read once, as before. A try that follows another also lists the bank's records once.
- A bank that replaces its layout on a day on which its node was restarted must give `--layout` for that night, if both layouts read the book and differ.
- A bank that sets its order anew in place of `recover` must do the same for the nights that are then due.
- While a new layout waits for the ledger, books without one get `not-yet`.

## The check

`tests/processes/test_meant_history.py` draws histories from a seed, and knows what each job meant. It is not part of `lab history`, whose recorder runs on the true clock and so cannot cross midnight.
