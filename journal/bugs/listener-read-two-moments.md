# A restored member could call a filer a stranger

**Found by** a model, by reading.

**How it showed.** It never showed. For a quarter of a second, the listener could have refused a registered filer for good.

**Cause.** It took the lack of results from the published view, and the list of filers from the engine a moment later.

**Fix.** Both come from one query of the engine.

**Test.** None. No test can put a turn of the engine between two reads that are now one.
