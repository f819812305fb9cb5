# One record and one verdict for each book

> **Since then.** [One rule](meant-layouts.md) has replaced the cases for the layout of a resent book.

## The problem

In 0.5.0 a job's book could count with every sign reversed. It waited for its night to open, the bank gave its order tomorrow's layout, and the node lost its disk. The job sent the book again, and four shorts of 20,000 were certified as −40,000.
That was the third bug in which a layout came apart from its book, and about 85 entries in `bugs/` are on retries and exit codes. They had two causes.

- A book's facts were up to four notes, each its own record, and saved in another commit than the book.
- Six places worked out whether a book counted: the engine's report, the node's listing, its doubts, the report's warnings, the command and Python.

## The layout of a resent book

| Option | Verdict |
| --- | --- |
| The client sends back the layout from the node's first answer | No. A token that may only file would read the range of the bank's gross. It also helps no client of 0.5.0 |
| The client sends back the layout's digest | No. That token could guess the range offline, and the node could only refuse, never count |
| A new order carries the layouts of the books that wait | No. It changes the order's record, and races with a filing |
| **A night gets its records once it has a book, although it has not opened** | Chosen. It needs no rule and no change of any client, so 0.5.1 has it too |

The code had left those records out because nothing would discard them if the night never opened. In fact the next change of roster does, and there are at most as many as the bank has filed books.

If the disk is lost before a quorum has the record, the node cannot know the layout. It then reads the book only if the order has never been replaced, and otherwise refuses it.

A job that is started again does not say that it resends. 0.5.1 refuses its book if the layouts differ. Here the record has a digest of the key and the request's body, so the same job with the same file counts as it was first read.
The key alone would not do: a folder's next run has the same one, and perhaps a file in the new format. The body alone would let a token test guesses of the file.

A tester (a model) then cut the node off, stopped the job, lost the disk and replaced the layout. No member knew of the book, so the job's next run passed for a first one, and a short counted as a long with exit code 0.
Only the job can know better. So `night` keeps a file in its folder, and a try that finds it says `restarted`. The node then acts as if it remembered a lapsed book.
At first the file was written after the node's answer, and removed at the receipt. A job that was killed just as the node answered left none (known issue 159). It is now written before each try, removed if that try is refused, and kept until the result.
That alone would refuse sound books. A try that gets no answer leaves the file, and the node, which has no record, would take any order past its first revision for a changed one. So the file holds the order's revision, and an order that still has it reads the book.
The issue's second case, new terms that withdraw a book after its receipt, was a wrong guess. A change of roster waits for a night that has a receipt, and after a bank's own `cancel` the book still stands.
`filer night` has no such gap. Its layout is in the folder that has its drafts, the filer reads the book itself, and other figures under a revision that stands are refused. A run whose book came to nothing is read with the layout that its folder has then.
To say `true` instead would read a new file with the old layout. A further line in `.key` would make 0.5.x replace the key.

## The record

`BookRecord` has the book's id, terms, key, request, layout, rows set aside and publication. The engine's commit of the book saves it. A table is in that commit only if its name starts with `archive/`, so it has its own, and no migration was needed.
Its serials start at 2^63, since the engine and the API's threads could otherwise give two notes the same one. Peers hold release 6's notes under the bank's recovery key, so those cannot be converted, and are joined when they are read.

A book of a job that may only file made three records, and now makes one. It is padded to a step of 2 KiB, whatever read it. An order's record has a step of 64 KiB, which for a book would be 2.6 GB at each of 100 members after 400 nights.

## The verdict

`OwnBooks::verdict` is a pure function of one answer of the engine. It gives `Counted`, `NotCounted`, `Pending` or `Unknown`, each with its reason, for a book that was filed and for one that was refused. The API adds what a job does next, so the command and Python only follow that.

These went:

- `Evidence` in the node, with its own questions to the engine and its separate way for tokens that may only file.
- In the command and in Python alike: the tests for a lost, overtaken and lapsed book, the guard against a repeat that changes nothing, the wording of each fate, and the second wait for the result with its comparison of ids.
- The writing of three kinds of note, and `Enclosures` with its own commit.
- The list of replaced notes in memory, and one of the twins `forget_outdated` and `forget_since`.

**The guess was that this removes 900 lines. It added about 620**, without tests.

| Part | Lines |
| --- | --- |
| The command, Python and the Rust client | −36 |
| The node | +146 |
| The engine: the verdict, and its documented reasons | +323 |
| The API's types | +52 |
| Reading release 6's notes, and standing in for its nodes | +132 |

The old endpoints stay, since programs use them, and so does the code that lists and describes submissions. No process test was removed, as those were the check that the exit codes had not changed.

Two more guesses were wrong.

- **That one question to the engine would do for a refusal.** The layout is chosen before the book is read, and `recover` may end between that and the comparison. The engine then compares figures that the wrong layout gave, and its refusal looks final. So the node asks the same function before and after, and a doubt at either time stands.
- **That the clients could lose all their own logic.** A bank may install this release's Python package or remote command weeks before the switch, and its nightly job must not fail then. `released.rs` and `_released.py` stand in for the verdict at a node of release 6. They can go once no package has that release.

A book with a receipt stays `Pending` until the result, even if its correction has one too. The daily job then still saves that night's files before it fails.
