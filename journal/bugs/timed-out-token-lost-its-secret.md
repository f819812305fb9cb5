# A token that timed out ended the old secret, and nobody had the new one

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** `new_token` raised `TimeoutError`, the request landed later, and its repeat was refused.

**Cause.** The secret was handed over only on success, or with a wait for a second person.

**Fix.** Python's error has it, and the command prints it, whenever the request may still land.

**Tests.** `test_a_token_that_times_out_still_gives_its_secret`, which fails on 0.6.0.
