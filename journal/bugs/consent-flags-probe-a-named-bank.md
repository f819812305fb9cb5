# A bank could probe another through a flag that needed no consent

- **Found by** the model that wrote the rule of consent, which left it as a known issue.
- **How it showed.** `sum(sum(swap(choice), peer) * x) > 500` was approved without `--allow-unaggregated` and had no warning. A bank that names one peer learns each night whether that peer's figure is over a bar, which it moves by its own input.
- **Cause.** Up to three such counts or flags were spared in any program, so that `gridlock` and `contagion` need no option.
- **Fix.** The rule spares none, and the lineage no longer tracks what is small. The two examples are known by their tokens, with [any sizes](consent-gridlock-measures-a-balance.md), and their summaries now say what a bank can test. We looked for a rule on a program's form first. But the count of `contagion` is `sum(heard + loss > capital)`, which is the probe itself, so any rule that spares it spares programs that are made to probe. For those two it stays a limit.
- **Tests.** `a_flag_or_a_count_by_which_a_bank_can_probe_another_needs_consent` and `gridlock_and_contagion_need_no_consent_only_as_they_ship_with_any_sizes`.
- **Cost.** An order for a bank's own program of this kind approves no night until it is set again with the option.
