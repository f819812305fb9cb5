# `verify` passed a folder whose private table had been deleted

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** It exited 0 with nothing unchecked, although `private.json` signs for that table.

**Cause.** A missing private table was skipped, with or without a proof.

**Fix.** With a proof, it must be there.

**Test.** `private_tables_are_kept_private_and_are_verified`.
