# A `read` token got the owner's report

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The owner and a token asked for one large report at once. The token got the book's positions in 27 of 40 tries. A report also lacked a warning that had come while another download of it went on.
- **Cause.** Readers of one address shared a large answer, although a report depends on who asks, and changes.
- **Fix.** Only the certified parts are shared, by a list. Such a part can still be joined after its discard, for as long as a download of it goes on. A rebase dropped this commit once, as its pick into 0.4.1 was already in the history, and a tester caught that.
- **Tests.** `test_a_download_that_is_under_way_decides_no_other_answer`.
- **Cost.** Each reader of a large report has it made anew, in turn.
