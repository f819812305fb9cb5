# A key with a group of one digit missed its plain form

- **Found by** a model acting as a tester, on real processes, before the release.
- **How it showed.** `12345678-1-23` missed `12345678123`, and `INV-1-0-04` missed `INV-1004`, with no warning. Release 7 matched both.
- **Cause.** The new cleaning kept the breaks around a single digit, to tell `2030-1-15` from `2030-11-5`. But numbers of a fixed width have such groups too, and a seller can write one at will.
- **Fix.** That rule is gone. [Any rule](../cleaning-of-keys.md#punctuation-between-digits) that keeps a break makes some spelling miss its plain form.
- **Test.** `no_punctuation_between_digits_hides_a_match`.
- **Cost.** The two days are one key again, which is known issue 231.
