# Subtotals passed if they had ids like the trades', or the opposite side

- **Found by** a model that listed the limits which stand in place of a fix.
- **How it showed.** A sum in cents after every desk was added to the book if it was numbered like a trade. Under `--negate`, a net with the opposite side cancelled its rows, even without an id.
- **Cause.** An id excused any row, and no search looked for a run's negative.
- **Fix.** Three or more sums that are not round are refused whatever their ids, and so is an offsetting row that lacks the id which the others have. So is a sum among rising numbers that is the only row of its kind. Round and lone sums within chance stay limits, as does `Betrag Franken` without a layout: each is also a sound book, and only a list of words could tell the last from `Betrag netto`.
- **Tests.** `ids_do_not_excuse_a_sum_after_every_desk`, `a_rising_number_does_not_excuse_the_one_sum_of_another_kind` and `a_net_with_the_opposite_side_closes_a_position_only_if_it_has_an_id`.
- **Cost.** One more search for sums under `--negate`. Of 2,000 books with one such sum among rising numbers, 180 are read, where all were. No more sound books are refused.
