# `result NAME@ROSTER --out` removed that night's own receipt and report

**Found by** a model acting as tester, on real processes.

**How it showed.** They were gone from the folder that `night` had saved.

**Cause.** The whole of `NAME@ROSTER` was compared with each file's session.

**Fix.** The command and Python compare the name and the roster each with the file's own.

**Test.** `test_a_name_with_its_roster_keeps_its_own_nights_files`.
