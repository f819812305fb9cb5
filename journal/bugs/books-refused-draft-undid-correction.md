# The keyed retry of a refused draft replaced its correction

- **Found by** a model as tester, on real processes and with no fault.
- **How it showed.** A job's draft was refused, as unlike the last book or for a cell that the catalogue lacked. The bank filed its final book. The job ran again with the same key and file, exited 0, and its draft counted.
- **Cause.** The node forgot when a key first came whenever it refused the book as `invalid`, so that a mended file would be a new request. But the same bytes can pass later: under another catalogue, or beside a book that was filed with `--unusual` and has a like gross.
- **Fix.** A refusal moves the first try from the key to the key and its bytes. The same bytes get that time back. A later book notes them in the bank's trail as overtaken, so a lost disk knows them too. Other bytes are a new request. The clients need no change, as the node has the time.
- **Tests.** `a_refused_draft_keeps_its_place_and_its_key_can_bring_a_mended_file` and `the_retry_of_a_draft_that_was_unlike_undoes_no_correction`. Both failed without the fix.
- **Not taken.** Never forgetting the key is simpler, but refuses a mended file once any other book was filed. The check for an unlike book still passes one whose gross, currency and date are those of a book that the session has. An exact comparison there would let a token that may only `file` test guesses at that book with `check`.
- **What remains.** A job that exports its draft anew, with other bytes, cannot be told from one that has mended it.
- **Cost.** One hash of each keyed body. A refused file takes one of the session's 4,096 keys once a later book is filed. `--unusual` on the same file after a later book needs a new key.
