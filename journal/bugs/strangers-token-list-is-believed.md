# A list of tokens that another user had put in the folder was believed

- **Found by** a model reading the code.
- **How it showed.** In a folder that others may write to, another user could replace `tokens.json` with a file of their own, whose mode passed the check.
- **Cause.** Only the file's mode was checked.
- **Fix.** The file must belong to the node's user, to the folder's, or to root.
- **Test.** `a_strangers_list_of_tokens_grants_nothing`, which shows it only when run as root.
- **Cost.** None.
