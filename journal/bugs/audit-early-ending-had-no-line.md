# An ending that came before the node had caught up had no audit line

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It timed out, and took effect later.
- **Cause.** The engine saved it and answered with a refusal, which counted as no effect.
- **Fix.** That answer is noted as an effect.
- **Tests.** `test_an_ending_is_audited_before_the_node_has_caught_up`.
