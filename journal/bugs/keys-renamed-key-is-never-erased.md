# A retired key was never erased if its file had another name

**Found by** a model acting as a tester of 0.2.0, on real processes.

**How it showed.** A key that had come back from a vault as `b0-2030.key` outlived its rotation, in silence.

**Cause.** Any `*.key` file is read, but only the usual name was erased.

**Fix.** Every file that holds that key is erased.

**Test.** `private_tables_are_refused_without_the_key_of_their_day_and_come_back_with_it` gives the key back under another name.
