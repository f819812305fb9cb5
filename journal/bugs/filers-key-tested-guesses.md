# A filer's key alone tested guesses at its past books

**Found by** a model that read the code.

**How it showed.** With a copy of `filer.key` and the pins, `filer submit` exited 0 for the right figures and 4 for any others.

**Cause.** Listeners give a book's label to that key, and the label's salt came from the key alone.

**Fix.** The salt comes from a second secret, `filer.salt`, which no request needs. A label begins with four bytes that mark its salt, so a folder without that secret says that it cannot compare, and not that the figures differ. Labels that 0.4.0 made are signed, and stay as they are. A second model showed that honest listeners still gave those to the key. Now they do so only if the caller names the book's digest, which its receipt or draft has. To name the label would itself test guesses.

A salt for each night was dropped. It lies in the same folder, and a job could then not be repeated after a lost disk from any backup.

**Tests.** `test_a_filers_key_alone_tests_no_guess_at_its_book`, `test_a_filers_key_alone_gets_no_label_of_the_last_release`.

**Cost.** A job that makes its folder afresh needs one more file. A label binds with 224 bits in place of 256. A folder that has lost `nights/` gets no proof or report of a night of 0.4.0, and exits 1.
