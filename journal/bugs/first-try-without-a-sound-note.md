# Without a writable home, or after the clock went back, a draft's retry undid its correction

**Found by** a model acting as a tester, on real processes.

**How it showed.** `submit --key draft` met a stopped node. The correction got its receipt, the job ran again, and the draft was certified. Its user had no home, or its host had come back ten minutes slow.

**Cause.** Both clients sent the book with the age 0, which says that it is the newest, if they could not write the note of its first try, or found one from the future.

**Fix.** Such a book is not sent. The note also has the time of the host's boot. It is trusted if that is still the same, or if the present boot came after the note.

**Wrong guesses.** To refuse only a note from the future fails once the slow clock has passed it. To send the book as the oldest possible leaves two such books in no order.

**Tests.** `test_a_keyed_book_is_not_sent_if_its_try_cannot_be_noted`, `test_a_keyed_book_is_not_sent_without_a_note_that_can_be_trusted` and `a_note_has_an_age_across_a_boot_but_not_across_a_setting_of_the_clock`.

**Cost.** A job with a key needs a folder that it can write. If the clock is stepped between a failed try and its retry, the book must be sent without that key. In Python a suspend of the host counts as such a step.
