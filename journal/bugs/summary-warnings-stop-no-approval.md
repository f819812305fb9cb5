# `unless_warned` approved a program whose summary had warnings

- **Found by** a model that read the code.
- **How it showed.** With Python's warnings made errors, `approve` approved a program that shows each bank's figure to all.
- **Cause.** The summary's warnings were only part of its text, and not of the answer's `warnings`.
- **Fix.** They are in both, made by one function.
- **Tests.** `test_an_output_that_is_no_aggregate_gives_a_warning_before_the_approval`.
- **Cost.** The command shows such a warning twice. A job that approves such a program on purpose must let the warning pass.
