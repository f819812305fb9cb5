# After a fallback a job with a key could never file

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The bank left its terms, and the waiting job exited 4 as the manual says. Every rerun was told that a later version had replaced it. There was none, and the bank was absent. `approve --from`, given twice with different terms, filed nothing for the same reason.
- **Cause.** The withdrawn submission kept its key, and any known key was a repeat.
- **Fix.** A known key files anew if it is the bank's last word and cannot count as it is: withdrawn, interrupted or lost. It overtakes no other request. A withdrawn submission has its own message.
- **Test.** `a_book_is_filed_under_no_other_terms_and_its_job_can_file_again`.
- **Tried and dropped.** A new state `withdrawn` in the API would break programs that look for `replaced`, so it is a flag beside that state.
- **Cost.** None.
