# One I/O error during the upgrade lost the bank's receipts and open figures

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** One failed `statx` of `engine.made`, or that empty file missing, and the upgrade went through without the old engine's contents. It then erased them.

**Cause.** `Path::exists` is false on any error.

**Fix.** The engine is read if its index or its mark is there, and a failed look stops the start. The same mistake was mended in the archive, the store's owner check, the settings, the roster's history, `join` and the audit log.

**Test.** `an_upgrade_stops_at_an_engine_that_it_cannot_look_at_and_later_keeps_its_receipts`, for all three releases.

**Costs and misses.** A roster that has results and no engine at all still upgrades. Refusing it would leave its operator no way on but to remove the results too.
