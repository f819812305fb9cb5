# The check digits 00, 01 and 99 passed in an IBAN

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** An account with 01 in place of 98 was accepted, and missed.
- **Cause.** Only the remainder was tested.
- **Fix.** They are refused in an IBAN, and so is an LEI of zeros. We could not look whether the register has early LEIs with those digits, so these still pass.
- **Tests.** `check_digits_that_are_never_issued_are_refused`.
- **Cost.** None.
