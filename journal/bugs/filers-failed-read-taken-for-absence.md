# A filer took a file that it could not read for one that was not there

**Found by** a model, by reading.

**Cause.** `exists()` and `.ok()` on packets, receipts, rosters, kept nights and the key. A packet that could not be looked at ended the list of packets, so an older one passed for the
newest, and its successor could be overwritten.

**Fix.** Only "not found" is an absence. Any other failure is an error that names the file.

**Test.** `a_kept_night_must_fit_the_pins_and_its_name_and_a_failed_read_is_no_absence`.

**Cost.** None.
