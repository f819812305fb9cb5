# A new book under an old key was reported accepted, and never filed

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** After a correction by hand, a job sent other figures under its usual key. It got exit 0, the new totals, and the receipt of its first book. Two testers found it. A third saw that a true repeat overwrote the correction's saved receipt, and said only "accepted".
- **Cause.** Figures were compared only if the key was that of the newest submission.
- **Fix.** Every known key is compared with its own submission's commitment, also after the seal and under later rosters. A submission names the `later` version that takes its place. The command says so, and does not overwrite a file that has the later receipt.
- **Test.** `an_earlier_key_is_refused_with_other_figures_and_names_its_own_book`, `test_the_repeat_of_a_corrected_book_says_so_and_leaves_the_later_receipt`, and the recorded histories, whose clients now reuse keys.
- **Tried and dropped.** Exit 4 for the true repeat of a corrected book would break jobs that follow the manual. The first fix missed a result of an earlier roster, which is answered outside the engine; writing the history's new client showed that.
- **Cost.** None.
