# An upgrade's test run never tried a long night at its true size

- **Found by** a reviewer (a model), as known issue 225.
- **How it showed.** A catalogue was cut to 250,000 cells and 40,000 groups. A release that failed only on longer books would have passed, and there is no way back.
- **Cause.** The old release gives the run ten minutes, and the true night may take longer.
- **Fix.** After the shortened night, the true one runs until a minute before the end. A node fails if that night or its process does. It passes if the night is unfinished or has no room, and logs that. [The options](../release-8-switch.md#a-long-night-in-the-test-run) say why.
- **Test.** `test_a_long_night_is_tried_at_its_true_size_for_as_long_as_there_is_time`.
- **Cost.** The pause of a consortium with a long series grows by that night, to ten minutes at most.
