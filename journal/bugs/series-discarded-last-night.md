# A discarded result hid its series

**Found by** a model acting as a tester, on real processes.

**How it showed.** `publish` exited 5 and `publisher status` 4, once the last night's result was discarded.

**Cause.** The series' state failed whole if that result could not be read.

**Fix.** It then leaves the night out, unless it was asked for by name.

**Test.** `test_a_series_is_shown_once_its_last_result_is_discarded`.
