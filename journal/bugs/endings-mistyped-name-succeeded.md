# A mistyped `token revoke` or `cancel` exited 0

**Found by** a model acting as a tester, on real processes.

**How it showed.** The second try, or the first at a node that was still joining, said that the token was revoked.

**Cause.** The name was judged by the view from before the wait, and the first try's ending passed for proof of it.

**Fix.** It is judged after the ledger's answer, by whether anything came before the ending.

**Tests.** `test_a_mistyped_name_never_passes_for_an_ending`.
