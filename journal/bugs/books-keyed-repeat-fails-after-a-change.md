# The keyed repeat of a corrected draft failed once the roster had changed

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** It exited 4 where it had exited 0. Nothing was misfiled.

**Cause.** For an earlier roster's result the node dropped the engine's answer, and took only the counted figures.

**Fix.** It takes the engine's answer if that names a version which a later one corrects. Only a known key gets such an answer. Any other is still held against the result, as a restored disk's newest book may not be the one that counted.

**Test.** `test_a_drafts_repeat_succeeds_after_a_change_of_roster`.

**Cost.** None.
