# A register of another shape waited for stock after the cut-off

- **Found by** a model that ran 0.6.0 on 100 machines, with books that the lab had not made.
- **How it showed.** Two screens waited about 20 s each for their lots. The result came 95 s after the cut-off, where the lab's books take 38.
- **Cause.** Every screen had an even head start, and its gates began at the same point whether their stock was there or not.
- **Fix.** A screen has a longer head start than those inside it. One that has its stock goes first, and any other is put off until nothing else is left. [Screens and their stock](../screens-and-their-stock.md) has the figures and the other options.
- **Tests.** `a_screen_has_a_longer_head_start_than_those_inside_it`, `a_screen_that_lacks_stock_is_counted_early_and_holds_up_no_other_work`, `a_night_with_screens_cuts_that_step_into_several_and_resumes_between_them`.
- **Cost.** With a floor, a node of 100 sends up to 1.3 GB more before the cut-off, or 8%. A register that passes more than the head starts still waits for a lot.
