# A `file` token's repeat of the book that counted was refused

Fixed after an upgrade. Open for a token of a new name.

- **Found by** a model acting as a tester, on real processes. [The limit on guesses](file-token-tests-guesses.md) caused it.
- **How it showed.** A job filed under 0.2.0, and its repeat after the upgrade exited 4. So did a repeat after the job's token was replaced by one of another name.
- **Cause.** After the cut-off a token without `read` is heard only if its name sent a book in time, and earlier releases noted no names.
- **Fix.** In a session of a roster from before 0.3.0, every token that may file is heard, and has its 16 guesses.
- **What is left.** A token of a new name is still refused. Its request is the same as a stranger's right guess, so to take one is to confirm the other. Hearing every token 16 times would give a sealed bid from a small range away again, which is the worse bug. Keys can be guessed, so they do not tell the two apart. A token that is made again under its old name is heard.
- **What failed, on paper.** Hearing a new name once the sender's token has ended, or one made after the cut-off, or from one ration for all names: each gives guesses to a token that was made for another job, since the node sees the same history in both cases. Answering a known key without comparing the figures would [confirm a book that was never filed](clients-3-old-key-confirms-unfiled-book.md). Only the operator knows that two tokens are one job's, and says so by the name.
- **Tests.** `a_token_that_may_only_file_repeats_a_book_from_before_the_upgrade`. `a_job_repeats_its_book_with_a_token_of_a_new_name` is expected to fail.
- **Cost.** Those 16 guesses at each book from before the upgrade, where 0.2.0 had no limit.
