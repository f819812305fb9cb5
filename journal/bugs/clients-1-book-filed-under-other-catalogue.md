# A book was filed under another catalogue than it was read with

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The bank's terms changed while its node read a large book. `submit` printed the right totals and saved a receipt, and the certified result had the amount in another cell.
- **Cause.** The handler read the book with the plan of one moment, and the command to the engine named only the session. The engine filed the figures by position under whatever was approved by then.
- **Fix.** The command carries an `Origin`: the roster and the proposal that the book was read with. The desk refuses any other. The node also notes the terms when a request's head arrives, since bare figures are put in order before they are sent. For the same reason a known key does not file bare figures again under other terms.
- **Test.** `figures_are_filed_only_under_the_terms_and_the_roster_that_they_were_read_with`, `a_book_is_filed_under_no_other_terms_and_its_job_can_file_again`.
- **Tried and dropped.** Reading the book again under the new terms would be right for files and wrong for bare figures.
- **Cost.** A book that meets a change of terms must be sent again. The node cannot know the order of bare figures that a client prepared under old terms and first sends after the change.
