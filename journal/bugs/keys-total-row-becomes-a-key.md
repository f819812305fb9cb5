# A row of totals became a secret key

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `Gesamtergebnis` was a key of two lenders, so twice the true sum and a false match were certified.
- **Cause.** The search for sums passed over a cell's only row, since a catalogue had vouched for its label.
- **Fix.** `entries/named.rs` weighs the sums of rows whose keys are names: see [guards for secret keys](../guards-for-secret-keys.md).
- **The first fix** missed a total that covers a row which was set aside, and one whose label has a digit. A second tester found both.
- **Tests.** `a_row_of_totals_is_no_key_in_any_language`.
- **Cost.** One more search for sums in a list of names. A round total under an unknown word among names still passes.
