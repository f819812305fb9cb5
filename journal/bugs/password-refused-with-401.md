# A new proxy password was never fetched after a 401

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A proxy answered a changed password with 401. The node sent the old one 63 times in 90 s, and had no link.

**Cause.** The node and the outsiders' client each knew only 407.

**Fix.** Both read the answer with `ProxyAnswer`. The node also fetches the credentials again after a 403 for an address that had worked.

**Tests.** `a_new_password_is_fetched_from_a_proxy_that_answers_401`, which fails on 0.6.0, and `a_new_password_is_taken_up_after_any_refusal`.
