# A repeated `submit` spun after a read error

- **Found by** a tester (a model), on real processes.
- **How it showed.** It sent the book thousands of times, past its `--timeout`, until the node restarted.
- **Cause.** The engine answered from its memory, and the list of submissions from the disk, which lacked them. So the client was told to submit again.
- **Fix.** A repeat saves them again. The client's loop itself still has no deadline.
- **Test.** `test_a_book_can_be_repeated_after_a_read_error`.
