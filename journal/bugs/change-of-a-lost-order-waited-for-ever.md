# After a lost disk, `schedule set` waited for ever

- **Found by** a tester of 0.6.1 (a model), on real processes.
- **How it showed.** A restored bank set its order under the revision that stood, before `recover`. The command never ended. `schedule holidays` did the same.
- **Cause.** The node rightly answers `not-yet`, as this may be the very order that stands. The command took that for something which comes by itself.
- **Fix.** Both exit 3 at once, and name `recover` and a higher revision. Python raises `NotYetError`. Comparing the request with the digests in the ledger lost, since a command takes its currency and floor from the lost order, and so may come to other terms.
- **Test.** `test_no_change_of_a_lost_order_waits_for_a_person_to_run_recover`.
- **Cost.** A script that runs the command beside `recover` must repeat it.
