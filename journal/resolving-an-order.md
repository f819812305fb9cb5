# An order is resolved once

## The problem

A request for an order can leave out its job, floor, level, currency, layout and publisher's rights, and takes them from the series. Version 0.6.0 filled those in at three places: before the preview, after the second person's confirmation, and again as it posted the decision. The command sent the bare request twice. So the stored order could differ from the one that was shown, and four bugs of the first rank came from that.

## The design

`read_order` settles the job and the rights. `Asked::resolve` adds the currency, the layout, the earlier terms, whether the tables count as a review, and the consent. That value is previewed, checked and confirmed. Two digests bind it.

| Digest | Covers | Binds |
| --- | --- | --- |
| `as_shown` | The standing terms, the tables that count, and the earlier terms | A preview to `PUT /v1/schedule?order=` |
| `as_judged` | That, the layout and the consent | A confirmation, with the timetable, and the order that is posted to the one that was judged |

The first leaves the layout out, since a token that may not read it could test guesses at the size of the bank's book.

| Option | Why not |
| --- | --- |
| Have the client send back the whole resolved order | A register's tables are hundreds of megabytes, and the layout is secret |
| Refuse whenever the bank's order has changed since the request was resolved | Two rival requests with different revisions would both be told to try again, where the higher should win |
| Resolve once and store that, whatever has happened during the wait | It would put back a layout that a colleague had replaced meanwhile |

A repeat of a request that has been carried out is judged as the order that it set. Otherwise its second resolution, against its own result, would give another digest, and a rerun of a confirmed command would wait for a second person again. The command and the Python client show the new order and go round again if the digest has moved, so `--yes` does not fail when other banks set their orders at the same moment.

## What a request inherits

- A request that keeps the job keeps the publisher's rights too. Rights that are the default are not written into the timetable, or a retry of a series' first command would differ from it.
- A request that gives a new job and omits rights that are not the default is refused. Keeping them could grant more than the sender means, and so could the defaults.
- `--publisher` with a floor and `--currency` is both the guide's whole command and a change of the floor. If the series has readers, a report or `--keep`, the two readings differ in what they disclose, so it is refused. Without `--currency` it is the documented change of the floor, and warns of what stays.
- `--until-agreed` with another cut-off is refused. Holding the old timetable until a quorum has the new one needs the ledger to know timetables, which is a new rule.
