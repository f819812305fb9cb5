# `recover` fails at a bank that joined again with another recovery key

- **Found by** a model acting as tester, on real processes.
- **How it shows.** `recover` exits 4, and asks for the key that the bank destroyed when it left.
- **Cause.** Members keep a bank's records by its name, and no command gives up those that it cannot open.
- **Fix.** None was tried, so **it is open.**
- **Test.** `test_a_bank_that_joins_again_with_another_recovery_key_can_recover`, which is expected to fail.
