# A rerun's report compared it with its own night

- **Found by** a model reading the code. A test reproduced it.
- **How it showed.** The night before `night-2020-01-02-rerun` was `night-2020-01-02`, so a new breach read `continuing`.
- **Cause.** Among equal cut-offs the seals decided.
- **Fix.** If a night has a result under its plain name, its reruns pass over it and each other.
- **Test.** `a_rerun_is_compared_with_the_night_before_its_own`.
- **Cost.** None.
