# Approval gave no warning for fine bins, or a `when` with one holder

- **Found by** a model acting as a tester of 0.2.0, on real processes.
- **How it showed.** Single figures were published with no warning.
- **Cause.** The summary asked only whether a program treats all banks alike.
- **Fix.** The compiler follows two more facts. One is the axes along which a bank's figure is repeated and then bent, as into bins: an output that keeps such an axis is warned of. The other is what a value can be if only one bank has figures: a condition that may then hold is warned of.
- **Wrong guesses.** The number of bins does not say how fine they are, so every histogram is warned of. Evaluating the condition on made-up books misses `sum(y) == 731`, and a large job would escape it.
- **What is left.** No rule finds every program that gives figures away: enough sums of powers do too. The summary never says that an output is safe.
- **Tests.** `a_figure_that_is_set_against_a_range_of_values_is_flagged`, `a_condition_that_one_holder_can_meet_is_flagged`.
- **Cost.** Coarse histograms, and conditions that count holders in a roundabout way, are warned of too.
