# An outage of the secret store made `roster approve` exit 2

- **Found by** a model acting as a tester.
- **How it showed.** The same command succeeded seconds later.
- **Cause.** Every error of the folder was `invalid`, or for tokens `conflict`.
- **Fix.** A failed key command, read or write is `unavailable`.
- **Test.** `test_an_outage_of_the_secret_store_makes_no_roster_invalid`.
