# Five defaults that warned, and now refuse

A model read the limits and warnings of 0.5.0, and found defaults that gave a wrong answer, a leak or a loss with no more than a warning. These five now refuse. The node decides all but `init`, so the command, the API and Python cannot differ.

| Default | Now | What else was weighed |
| --- | --- | --- |
| A query on an axis of another length read the rest as 0, or left it out | It is refused, and to a series that night is missing | Nothing. Labels are the way to read across sizes |
| `approve --yes` and Python approved an output that is not aggregated | The approver gives `--allow-unaggregated` | A mark on the output. But whoever writes the program would then give every bank's consent |
| `init` kept the recovery secret beside the node's key | It needs `--recovery` or `--recovery-secret`, except on loopback | Asking on each run. A pod repeats `init` at every start, so a folder that has a key needs neither |
| An order's night kept nothing, for lack of room | The order is refused unless all its nights fit | Dividing the period by a day. That is wrong for weekdays, leads and several cut-offs, so the node follows each timetable for a year |
| A repeated `schedule clear` or withdrawal ended a later decision | It needs `--revision` after a second decision | Keeping the clients' look-up of the standing revision. That would have passed the node's check by |

## What counts as not aggregated

Only the summary's sure findings do, and not "may not be aggregated". A tester's programs for contagion, gridlock and quartiles all got that weaker warning, even for a count, and a flag that is always needed is always given.
A private output with an entry from each peer counts, or `private output o[bank, peer] = swap(x)` would show every book to all with no flag. So the examples `netting` and `auction` need it, and the other seven do not.

An order that names a publisher may have no tables yet, and then has no plan. Three ways were weighed.

| Option | Outcome |
| --- | --- |
| Demand the flag of every such order | Every bank would give it for harmless programs |
| Store the consent, and check each night | It changes the stored order and its record, and orders of 0.5.0 need an exception |
| Compile it with made-up tables, and demand the flag if that fails | Chosen. Whether an output has one bank's rows follows from the source |

What stays open to a publisher is a table of weights that picks one bank. The order's summary says so if the publisher may change such a table unreviewed.

## Wrong guesses

- The first check of "the same terms as the present order" compared a digest that is set only when an order is saved. So it never matched, and a test of a second `schedule set` showed that.
- `schedule clear` with no prefix ended the bank's only order. After one series had replaced another, a job that ran again ended the new one at its first revision. It now needs the prefix once a bank has had two.
- The simulator's drawn nights read kept ones of other lengths, and its jobs ended second orders with no revision. Both were first missed, and broke four of its tests. Drawn nights now have labels.
