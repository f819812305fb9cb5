# Filers that asked about a finished night held up the next night's receipts

**Found by** a model acting as a tester. 200 filers asked for receipts that too few members could still sign. A filer of the new night then waited 75 s.

**Cause.** One line served all nights, 64 questions at once, and a question that no quorum answers keeps its place for 30 s.

**Fix.** Questions about sessions that have left the ledger queue apart, and get half of the places at most.

**Also.** A member that could not read a result's outcome remembered that, and signed nothing for it even once it had fetched it again. Only what was read is now kept. That was found by reading, and has no test.

**Test.** `questions_about_finished_nights_leave_half_of_the_places_to_open_ones`, and with real nodes and a time limit `a_crowd_that_asks_about_a_finished_night_keeps_no_receipt_of_the_next_waiting`.

**Cost.** A crowd's repeats after the result are served 32 at a time.
