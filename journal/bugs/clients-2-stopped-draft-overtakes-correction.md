# A draft that was stopped with Ctrl-C overtook its correction

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A large draft was uploaded and its command stopped. A small correction got version 1 and its receipt. The draft then became version 2, and counted.
- **Cause.** A request goes on after its client has left, and versions were given out when reading ended.
- **Fix.** Each request is stamped when its head arrives. The engine keeps the stamp of the last word, refuses an older book, and keeps that book's key. The node remembers when each key first came until the engine has it, so a request that broke off or got a 503 keeps its place when it is retried. Stamps use the monotonic clock within one start, so a clock that is set back refuses nothing.
- **Test.** `a_draft_that_is_slow_or_breaks_off_or_is_retried_does_not_overtake_its_correction`, `a_clock_that_is_set_back_between_two_starts_refuses_no_correction`.
- **Tried and dropped.** A plain counter, as first designed, cannot place a retry whose first try never reached this process.
- **Cost.** An overtaken book is refused, and needs a new key if it is wanted after all. The first arrival of a key that never reached the engine is only in memory.
