# The filers' certificate expired unseen

- **Found by** a model acting as a tester.
- **How it showed.** Filers failed, and the member's `doctor` and metrics said nothing.
- **Cause.** Only the API's was watched.
- **Fix.** Both are, in the status, `doctor`, the metrics and the alerts.
- **Test.** `test_the_expiry_of_the_filers_certificate_has_a_metric`.
