# A reader whose first night is cancelled waits until its timeout

- **Found by** a model acting as tester, on real processes.
- **How it shows.** `reader fetch --wait` exits 5, where a reader that has had a result exits 4 at once.
- **Cause.** A listener answers only the keys that some result's terms have named. A cancelled night's terms are erased.
- **Fix.** None has been tried. Members would have to note the readers of open nights for good, and pass them to a new or restored member, as they do for filers.
- **Test.** `test_a_reader_is_told_that_its_first_night_is_cancelled`, which is expected to fail.
