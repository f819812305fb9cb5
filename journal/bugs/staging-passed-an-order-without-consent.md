# Staging did not name an order that would lack consent

- **Found by** a model acting as a tester, on real processes, before the release.
- **How it showed.** Four banks had an order for a changed `contagion`, which release 8 runs only with consent. `stage` said nothing, and the series stopped at the switch.
- **Cause.** The probe weighed each order's job, but did not ask whether the order may approve it.
- **Fix.** The probe names each such order, and the option to give. It does not refuse the staging, since the earlier release may see no cause for that consent.
- **Test.** `test_staging_names_an_order_that_will_need_consent`.
- **Cost.** The owner must still set the order again.
