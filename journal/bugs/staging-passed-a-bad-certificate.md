# A certificate that had gone bad would stop a node only after the switch

- **Found by** a tester (a model), by reading the code.
- **How it showed.** Staging passed although a certificate or key of the API or the listener could not be read.
- **Cause.** A running node bears that, and a start does not. The probe read neither file.
- **Fix.** The probe reads them.
- **Test.** `test_a_certificate_that_would_stop_the_next_start_fails_the_staging`.
- **Cost.** None.
