# A book unlike the last, and what a bank is told

> **Since then.** A [layout's range](layouts.md) has replaced the comparison with the last book.

## Problem

In a model's trial one bank filed its book 1,000 times too large. From two nights' published totals another bank read 2,321 of
its 2,356 group positions, with a median error of 0.05%. Only the bank's own node could have known.

## The check

| Question | Chosen | What lost, and why |
| --- | --- | --- |
| The measure | A note made when a book is filed: its gross to four digits, its currency and its date. | The report's positions: they are by group, so they give no gross, and `keep_positions = false` has none. The exact gross: in a book of one cell it is the position. |
| Which note | That of the version that counted, looked up when the next book comes. | The last one filed: a wrong draft would become the measure. Settling notes when a result arrives: the next book can come first. |
| Rounding | Both bounds are kept, and a book is refused only if it is beyond 20 times for certain. | One rounded value: a book of exactly 20 times could be refused. |
| The same catalogue | The same set of cells. | The terms' digest: limits change daily. |
| The same standing order | The same prefix before a date. | Asking the order: a rerun, and a bank that approves by hand, have none. |
| A nil return | It passes, and leaves the measure as it was. | Making it the measure: a holiday would switch the check off. |
| The same date | Allowed if both sessions' names have the same date. | Always refusing: a midday run and the evening's rightly share one. |

A restored disk lacks the newer notes, and compares with an older night. A first book is not checked. The check reads no clock.

The second release kept no notes, so the first book after an upgrade went unchecked: one 1,000 times too large was accepted on real nodes.
Its reports do have the bank's net in each group, whose gross is a lower bound on the book's. Holding the new gross against that would
refuse a hedged book, so the new book is netted by group too before it is called too large. Too small is certain from the bound alone.

## Own positions under an adapted program

A program that converted yen to dollars showed an own position of 30,100,000.00 against a dollar limit. Three cures were weighed.
Giving positions only for the shipped text would punish a changed threshold, which the manual invites. Probing the program with
made-up books costs several evaluations, and a probe can break the bounds. So the syntax is read: the alerts and nets must be
plain sums of `amount`. That errs towards unknown positions, as for a sum inside a function.

## The night before

It was the result delivered before, so a night that ran late was compared backwards, and a side job with anything. The order of the
seals does not cure the first, since a late night is sealed late too. The terms' cut-off fails for a rerun, which has a new one. The name
keeps a night's place in both cases, so the date and time in it give the order. Sessions with unrelated names are no longer compared.

## The page

A poll may take 5 s. A node stopped with `SIGSTOP` was shown as silent after 5.1 s, in place of 121 s. All else is fetched beside
the poll, so nothing slow can hold it up.

Hiding the page on a 401 left the last reader's rows for the next. Reloading would clear them, but fails while the node is down.
So signing out empties every part, and a request of a reader who has left never settles.
