# A change of roster right after a night dropped the record of its positions

- **Found by** a tester (a model), on real processes.
- **How it showed.** A new key followed a night of 200,000 cells. After a lost disk, `recover` exited 0 and all 100,000 positions in cells were blank, at 16 of 20 nodes.
- **Cause.** The node gave the record to an engine that had stopped meanwhile, and then marked the result as settled. Those marks outlived the engine. A record that was refused at the cap, and a result that had been passed over, were settled likewise.
- **Fix.** A result is settled only once the engine says that none of its records is due, and the marks hold for one engine. A result that lacks room or has yet to come is looked at again when that changes. Every start looks at all results, so a record that 0.6.0 never made is made then.
- **Test.** `test_a_change_of_roster_that_follows_a_result_costs_no_record` and `a_parked_result_is_looked_at_again_once_room_is_made_or_a_result_comes`.
- **Cost.** One more query of the engine for each result, and a pass over all results after each change of roster or test run, as after a start.
