# A filer's folder that passed to release 6 did not keep to its floor

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A folder with a floor of 5000 filed for a night with none. Another took a second floor after the switch.
- **Cause.** The client handed the command to a release that knows no floors, without looking at them.
- **Fix.** No book goes to that release unless the folder allows `none`. `filer allow --concentrated-above` always runs in this one.
- **Tests.** `test_the_last_release_sends_no_book_against_a_filers_floor`.
- **Cost.** None.
