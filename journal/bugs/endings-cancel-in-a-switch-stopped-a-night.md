# One bank's `cancel` during a switch stopped a night that had opened

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Beside one dead bank, the night did not open again.
- **Cause.** The node took the dropped night for one that had never opened, and withdrew its approval.
- **Fix.** A [carried night](../carried-nights.md) counts as open.
- **Tests.** `a_cancel_during_a_switch_is_only_a_vote_on_a_night_that_had_opened`.
