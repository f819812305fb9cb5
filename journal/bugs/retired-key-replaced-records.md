# A retired key and one liar replaced a bank's records

- **Found by** a tester (a model), on real processes.
- **How it showed.** `recover` lost an order, and the node refused books. What the thief signed, and every blank, took room for good.
- **Cause.** Any key that a bank ever had could sign any version, and nothing was ever dropped.
- **Fix.** A key signs only versions below its successor's, and the bank raises a [floor](../records-floor.md).
- **Test.** `test_a_retired_key_and_one_liar_replace_no_record`, `a_floor_drops_and_bars_its_banks_older_pieces_in_any_order` and `years_of_blanks_are_cleared_away`.
