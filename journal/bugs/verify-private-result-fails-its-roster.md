# A genuine result with a private table failed under its own roster, if it was saved after a change

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** `verify --roster` with the night's roster exited 6: "signed under another roster".

**Cause.** The node signed `private.json` under the roster in service.

**Fix.** It signs under the night's roster if its key is still the same. After the bank's own rotation, `--history` is still needed.

**Test.** `private_tables_are_refused_without_the_key_of_their_day_and_come_back_with_it`.

**Costs and misses.** The first fix had `verify` try the night's roster too. Its test passed, as it only changed the roster's name in the file, and the tester's script still failed: a signature is bound to its roster.
