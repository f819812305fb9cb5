# Two nodes with one key took a quiet link in turn, and neither was told

- **Found by** the test `test_both_nodes_with_one_key_are_told`, which failed once. In six of eight further runs it had not passed after 27 s.
- **How it showed.** The peers' links changed hands eight times a second for 100 s, and neither status showed a twin.
- **Cause.** A link that is silent for a handshake passes for a dead run's. The peer replaced it before the newcomer had greeted, so its reason named no run. Only traffic at the right moment ended that.
- **Fix.** A peer that sees a run come back after another closes the link with the warning.
- **Tests.** `twins_that_take_a_quiet_link_in_turn_are_both_told`.
- **Cost.** None.
