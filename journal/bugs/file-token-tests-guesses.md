# A token that may only `file` could find a sealed bid

- **Found by** a model acting as a tester of this round's fixes, on real processes.
- **How it showed.** After the cut-off, only a repeat of the right figure succeeded, and guesses were not limited.
- **Cause.** A repeat is known by its figures. By reading, a used key, or a request that claims to be old, gives the same test before the cut-off.
- **Fix.** After the cut-off, a token without `read` is heard only if it sent a book to that session in time. And it gets at most 16 refusals for a conflict or for lateness in one session. Each request is counted on disk before it is answered, so neither a restart nor many at once gain a guess.
- **Wrong guesses.** Knowing a repeat only by its key does not help: keys such as the night's name can be guessed, and a job without keys must still be able to repeat.
- **What is left.** A token that filed in a session, and so once held a book for it, has those 16 guesses, and each is in the audit log. Before the cut-off, so has any token that may file, and it could replace the book too. An old or empty disk starts the count again.
- **Tests.** `a_token_that_may_only_file_gets_few_guesses_at_a_book_and_none_if_it_sent_no_book`, and `test_a_token_that_may_only_file_cannot_test_guesses_at_a_book` on real processes.
- **Cost.** Two more commits for each such book, and a few bytes for each night. A job that is refused 16 times needs another token for that session.
