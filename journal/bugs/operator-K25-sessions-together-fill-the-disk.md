# Sessions that each fit a node's disk together stopped it at every start

- **Found by** reading, and then shown on real processes by a model acting as a tester.
- **How it showed.** A node with disk for two sessions approved six, and died of a full disk within seconds of each start.
- **Cause.** Each session was weighed alone against the whole disk and memory.
- **Fix.** A node takes books in every session, but makes stock and evaluates only in those that fit together (`session/room.rs`). It takes them in the ledger's order, and remembers them on disk. Ahead of a seal it also leaves disk for the largest other session, which might seal first. It refuses to approve one that would not fit beside the stock of unsealed ones. Later ones [make way](core-no-room-for-the-first-sealed-night.md) for the first sealed session.
- **Test.** `small_disks_hold_only_the_stock_that_fits_and_every_night_runs`, `memory_for_one_night_is_spent_on_one_ahead_of_the_seals`, `a_night_that_would_not_fit_beside_the_stock_of_an_open_one_is_refused`.
- **A slip on the way.** A node that had no room yet refused requests for a lot's check for good. Two of the simulator's seeds stalled on that. Those requests now wait.
- **Considered and dropped.** Standing aside from a whole session loses the bank's book, and stalls the night if all do it. Summing at approval alone lets holidays block every later approval, and misses parked nights that come back.
- **Cost.** A node with disk for only one of two open sessions makes its stock after the seal, so that result is later. Until it has room, others disperse its shares.
- **Left.** The books of sessions without room were [counted later](core-books-of-waiting-nights-fill-the-disk.md). The first sealed session may pass the memory's estimate beside stock that is being made for a later one.
