# After more than t lost disks a night stood still, and the status gave the wrong reason

**Found by** a model that ran the fault checks, with 8 banks and with 4. Another traced it on real processes.

**How it showed.** Two of four banks lost their disks a second apart, after filing. Both stayed `active`, and the sealed night said that an opening was waiting for shares, for good.
The advice for that is to check the named banks' links. Three of seven did the same. With no night open, two lost disks of four stalled nothing.

**Cause.** A bank that loses its disk loses its own book too, so only a repair brings its shares back. That takes 2t+1 holders. A member that was seeded in that book needs no disk, so some such losses are made good and some are not.
With 8 banks and three lost disks, the fifth holder was the liar. With a paused node in its place, real processes stood still too, and had the result two seconds after it resumed. That fits the stall of seven minutes, but is no proof of what ended it.

**Why the night cannot always be saved.** With 2t holders or fewer, of whom t may lie, no party can tell the right shares from wrong ones. To check a holder's shares against the header, it must see them,
and t+1 of them give the book away. So the night must wait, or risk a wrong result or a bank's figures.

**Fix.** Every member's status now says that too few hold shares of some books. It reads that from the repairs that the log has, and only once more than t members lack shares or are down, so t liars alone cannot cause it.
Before the seal it names the banks that must submit again. After it, it says that only `abandon` ends the night, unless other holders come back.

**Tests.** `a_book_with_too_few_holders_is_named_and_a_quorum_can_abandon_its_night`, `a_night_that_lacks_one_holder_goes_on_when_that_one_answers` and `more_than_t_lost_disks_are_made_good_while_each_book_has_enough_holders`.
The last two pass without the fix, and pin what the trace found.

**A wrong guess.** A holder serves a repair only if it has every book in it, so t+1 banks might block each other although each book has enough holders. In 24 such cases among 10 banks none did:
the first request of each was for one book, and that loosened the rest. No rule ensures that.

**Left.** After the seal the members replace the attempt, at doubling intervals, and each time the stall is off the status for 10 s and more.

**Cost.** None.
