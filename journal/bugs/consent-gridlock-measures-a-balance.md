# `gridlock` with other numbers measured a named bank's balance

- **Found by** a model acting as a tester, on real processes, before the release.
- **How it showed.** With `== 2` for `== 0` and more slots, `gridlock` needed no consent, and one night told a bank its debtor's balance to within 2%.
- **Cause.** The two examples were known by their tokens with every number blanked. But `== 0` is what hides a queue that has not come to rest.
- **Fix.** Only the numbers of declarations and of `repeat` are free.
- **Test.** `gridlock_needs_consent_with_another_number_in_a_formula`.
- **Cost.** None for the examples as they ship.
