# The books of waiting nights could fill a node's disk

- **Found by** reading, by the model that made sessions take turns for their stock.
- **How it showed.** In the simulator, a node with disk for two nights saved its shares of the books of twelve.
- **Cause.** Only sessions with stock were counted. A node took the books of any number of others.
- **Fix.** `Room::share` counts the shares that each session holds, and those that the log has named. A node takes a session's further books only while that session, and each one ahead of it that has books, could still run alone. It still deals its own bank's book and serves what it has. `approve` counts those books too.
- **Test.** `the_books_of_waiting_nights_take_only_the_disk_that_one_night_leaves`.
- **Considered and dropped.** Keeping disk for all the books that a night may get: forgotten nights with one book would then shut a nearly empty disk. Keeping disk for nights with no books: two nights on a tight disk would each block the other.
- **Cost.** A node that is full counts among the t in the nights whose books it refuses. If more than t are full, those books get their receipts once an earlier night has ended.
- **Left.** The first rule [stalled nights that fitted](core-waiting-books-stall-another-night.md). A night that does not fit [beside acked shares](open-night-beside-acked-books.md) waits, and [the bank's own figures](core-own-figures-were-not-counted.md) were counted later.
