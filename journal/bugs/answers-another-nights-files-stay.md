# Another night's files stayed in the folder

- **Found by** a model acting as a tester.
- **How it showed.** `result --out` left the old report and receipt. `night` left everything if its book was missing.
- **Cause.** Two routines cleared the folder, and the job opened its book first.
- **Fix.** One routine does, in the command and in Python, before a missing book ends the job.
- **Test.** `test_no_file_of_another_night_stays_in_the_folder`.
