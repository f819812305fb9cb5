# After one bad byte, each `tidewater kept` ended the node

- **Found by** a tester (a model), on real processes.
- **How it showed.** The node exited at each listing. One byte of an order's document or of a kept night's shelves stopped it for good.
- **Cause.** Those readers used `get`, although the values can be had again.
- **Fix.** Descriptions, orders and old link keys are mendable tables. The scrub also reads descriptions and series' tables, and the engine fetches what any reader has found damaged. A kept night with a damaged shelf is erased and fetched again. See [mending damage](../mending-damage.md).
- **Test.** `test_listing_a_kept_night_fetches_its_damaged_description_again` and `test_one_value_of_every_table_is_damaged`.
- **Cost.** None.
