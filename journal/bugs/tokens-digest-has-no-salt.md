# Members could test guesses at another bank's token

- **Found by** a model that read the manual's limits and the journal.
- **How it showed.** The ledger's digest followed from the token's name, rights and secret, which an API's client may choose.
- **Cause.** It had no salt.
- **Fix.** `tokens.json` keeps a salt for each new token. It is derived from the node's key, so a retry after a lost disk is still a repeat. The file `token` and earlier tokens have none, and names are still visible.
- **Tests.** `test_a_chosen_secret_is_listed_under_a_salt_that_no_other_member_has`.
