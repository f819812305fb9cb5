# A retired recovery key was used again

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank with no sealed record restored an old `keys/`. `recover`, `doctor` and `submit` passed, and its next records opened only with the retired key.
- **Cause.** Only sealed records cast doubt on a key. The record of the bank's choice did not.
- **Fix.** [That record decides](../what-a-record-promises.md), and is made at the first start. `recover` also refuses a key that `keys/recovery.pub` lacks.
- **Test.** `test_a_wrong_recovery_key_shows_before_the_first_record` and `test_a_key_that_would_open_no_later_record_is_refused`.
- **Cost.** A bank that changes the file must run `recover --reseal`, also before its first book.
