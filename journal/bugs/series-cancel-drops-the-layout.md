# After `schedule clear` and a lone `cancel`, an open night took any book

**Found by** a tester (a model), on real processes.

**How it showed.** A book in cents was certified.

**Cause.** A cleared order served only the nights whose approval by that order stood, and a vote to cancel ends that approval.

**Fix.** It stays, and gives its layout, while any night of its prefix takes books.

**Test.** `test_an_open_night_keeps_its_layout_after_a_clear_and_a_lone_cancel`.
