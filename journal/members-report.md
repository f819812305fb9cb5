# The member's report

*In part outdated: the node now keeps the whole book that counted, and compares more than two nights. See [no false comfort](no-false-comfort.md).*

## Problem

The default night gave every bank the same flags and nothing about itself. With one bank absent, a quarter of a trial
night's group alerts vanished and looked cured. And reading a result was slower than computing it: at 2,000,000 cells a
summary took 1.3 s, `result --out` 10 s and Python's `result` 10 s, as each request made every field a string again.

## Where the bank's figures come from

The engine erases a book when its session ends.

| Option | Why it lost or won |
| --- | --- |
| Give the book's file again with each report | The status page has no file, and the wrong version would go unnoticed. |
| A private output of the job | It costs every bank bytes in the protocol for what each already knows. |
| Keep the book | Whole past books would lie in the data folder for ever. |
| **Keep a copy until delivery, then only the rows that the report shows** | Chosen. The copy that is used is the one whose receipt names the certified input. `keep_positions = false` turns it off. |

A breach that ends is `cured` only if every bank that counted before counts now and the limit has not risen.

## Speed

Tables now borrow the outcome and format as they are written. A summary and the report are saved at delivery, the last
result stays decoded for 20 s, and Python fetches columns and makes rows on demand. Four nodes, 2,000,000 cells, level
`cells`, one run on 32 cores at a load average above 120, so wall times are inflated. The changes were not timed apart.

| Step | Before, on another machine | After |
| --- | --- | --- |
| Summary | 1.3 s | 0.02 s; 1.0 s if asked in the moment of delivery, while it is made |
| `result --out` | 8 to 11 s | 2.1 s; 4.2 s while the node is still making the report |
| Python's `result` | 10 s | 1.7 s |
| A workbook with everything | | 17 s |

Wrong guess: that `approve` was slow for sending the catalogue twice. Sent once, it still took 4 s, and 93% of the node's
time was the reader's four passes and their hashing. The passes now run side by side. At a load average of 160
it then took 2.9 to 5.8 s, against 4.1 to 7.9 s at 124; it has not been timed on a quiet machine.

Frames hold Arrow decimals. Floats lose cents within the bound on a book, and `Decimal` objects fail most of pandas.
`nlargest` and `describe` still fail on Arrow decimals, so floats are an option.
