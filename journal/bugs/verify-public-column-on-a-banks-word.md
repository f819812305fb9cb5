# `verify` took a public column on one bank's word

**Found by** a model acting as tester, by reading.

**How it showed.** A bank changed a public column of a table that also has a private one, left its pads out and signed the file. `verify` exited 0.

**Cause.** Without fitting pads, the whole table was checked only against that signature.

**Fix.** Its header, labels and public columns are compared with the certified outcome too.

**Test.** `a_banks_own_signature_changes_no_public_column`.
