# Liars could end the search for an honest bank's tables again and again, and a start read every deposit

- **Found by** a reviewer (a model), by reading.
- **How it showed.** An order with long tables would never be secure. A start would read up to 1 GiB for each liar in one turn.
- **Cause.** When unfinished answers filled their memory, the oldest search was ended, and that is the slow honest one. Lengths were found by reading the documents.
- **Fix.** Each deposit whose search was ended is sheltered in turn, and for longer each time. Lengths come from the index, and the scrub finds damage.
- **Test.** `liars_that_keep_parking_answers_do_not_end_a_slow_honest_search_again_and_again` and `the_length_of_a_value_comes_from_the_index`.
- **Cost.** A node may call itself caught up before its scrub has found that a deposit is damaged.
