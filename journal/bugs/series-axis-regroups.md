# An allowed axis moved cells between groups

**Found by** a model acting as a tester, on real processes.

**How it showed.** With `--allow cell`, a publisher exchanged two labels, and so their groups.

**Cause.** Tables were compared by position.

**Fix.** They are compared by labels.

**Test.** `tables_are_compared_by_their_labels`.
