# After a withdrawn rerun, an interrupted night's figures stayed on disk and were not listed

A model acting as a tester left this as a lead, and a developer reproduced it on real nodes.

**How it showed.** After `approve NEW --from OLD` and `cancel NEW`, before `NEW` had opened, `status` listed neither night. The saved figures were still in the archive.

**Cause.** `OLD` was listed again only if its rerun had an ending. A session that never opened has none: it just vanishes.

**Fix.** `OLD` is listed, and its refusal says how to run it again, unless its rerun is approved, open or sealed. The figures are kept on purpose, as the bank may want another name or cut-off. `cancel OLD` erases them.

**Test.** `an_interrupted_night_is_listed_again_once_its_rerun_is_withdrawn`.

**A wrong guess.** A second copy seemed to outlast `cancel OLD`. It was the report's, which a sweep erases every ten seconds.
