# After a fresh start, a thin uplink was sent too much for many seconds

**Found by** a model that repeated the link tests. `new_work_finds_at_once_whether_a_bad_spell_has_ended` failed about 1 run in 50.

**How it showed.** New work makes a node give up a very low budget. On a line that still had 1 Mbit/s, the budget was at times 2.0 to 3.1 after 8 s.

**Cause.** Traces of the budget showed three. They are from slow runs that passed, since none of the 130 traced runs failed.

1. A fresh start forgot the old budget. Its first estimates are far too high, and so was the minimum that they set. Links then reported 1 Mbit/s, but the budget stayed at 2 to 4 until t+1 said so together, which takes seconds on such a line.
2. A budget of nearly 4 refilled the queue right after each pause. That passed for a longer route, which threw away the links' estimates and hid the queue.
3. A few clear frames proved a budget of 1.15, and the search doubled it. This one needs no fresh start.

**Fix.** The node remembers the old budget for 10 s, or until it proves a higher one. If t+1 links are congested in that time, the minimum falls to half of the old budget, and a cut that ends near that budget starts no search. No delay is taken for a longer route in that time. Below 2 Mbit/s, a trial adds at most 40%.

The lower minimum alone was not enough. In 90 runs the budget still took up to 6.0 s to fall under 2, against 7.3 s in 40 runs before, and the six slow runs that I read all had the second cause. I did not build a plain return to the old budget at the first congestion, since a line that had widened from 1 to 100 meets congestion too.

**Tests.** That test is unchanged, and passed 500 runs in a row. Three tests in `crates/net/src/rate/tests.rs` fail without the fix, one for each cause: `a_fresh_start_that_meets_congestion_returns_on_one_links_word_and_does_not_search`, `a_queue_that_a_fresh_start_refills_is_no_longer_route` and `a_search_at_a_crawl_never_doubles`.

**Cost.** These are from reading, and a budget that never falls under 2 Mbit/s pays none. A search from the lowest budget to 2 Mbit/s takes about two more trials. A route that lengthens just at a fresh start is found up to 10 s later. In those seconds, t liars beside one congested honest link can take the budget to half of the old one, and not only to half of that link's estimate, which widens known issue 9.
