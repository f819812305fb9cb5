# After a lost disk, an old report was compared with another night

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The nights of the 1st, the 3rd and the 2nd were sealed in that order. After a restore the 3rd was compared with the 2nd, and no longer with the 1st.
- **Cause.** The night before was chosen among all results. Only a note on the lost disk said which there had been at the time.
- **Fix.** It is chosen among those that were sealed earlier.
- **Test.** The end of `a_night_is_compared_with_the_previous_cutoff_of_its_prefix`.
