# A `cutoff` for terms that never opened sealed the next session of that name

- **Found by** a model acting as a tester, on real processes, with no fault.
- **How it showed.** Three banks ran `cutoff` on mistaken terms and cancelled them. The corrected session was sealed with its third book.
- **Cause.** Words on a cut-off were kept by name alone, and `cancel` did not remove them.
- **Fix.** They now name the proposal that they are about, count for no other, and go with a withdrawn approval.
- **Test.** `a_word_on_the_cut_off_ends_with_the_approval_that_it_was_given_for`.
- **Cost.** None.
