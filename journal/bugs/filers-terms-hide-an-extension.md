# `filer terms` gave the old cut-off after `extend`

- **Found by** a model acting as a tester.
- **How it showed.** A late filer read that the night was over.
- **Cause.** Listeners gave the proposal's cut-off.
- **Fix.** They give the ledger's, which is shown beside the signed one.
- **Test.** `test_a_filers_terms_show_an_extension`.
