# The second rerun of a cancelled night was compared with the first

- **Found by** a model acting as a tester, on real processes. 0.2.0 has it too.
- **How it showed.** The report called a new breach `continuing`, and left out the one that was cured.
- **Cause.** Reruns [passed over each other](rerun-is-compared-with-its-own-night.md) only if their night had a result under its plain name.
- **Fix.** They also do if the session of that name was cancelled, lapsed or was interrupted by an upgrade.
- **What is left.** If no session of the plain name ever opened, the longer names of that day are compared in the order of their seals, as `-am` and `-pm` should be.
- **Test.** `each_rerun_of_a_cancelled_night_is_compared_with_the_night_before`.
- **Cost.** None.
