# The switch dropped the tables that banks had given with new terms

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Two banks gave new terms and limits before the switch, and a third after it. Nights ran on the old limits, with no warning.
- **Cause.** The switch ended every copy whose terms were not in force, as it might be left from earlier ones.
- **Fix.** They cross. Release 5 ends a copy once it is settled or a night opens on its terms, and a change of terms leaves at most t orders behind. So a stale one counts only beside a new copy of the same tables. To refuse the staging lost, as an order can come after it.
- **Test.** `copies_that_wait_for_their_terms_cross`.
- **Cost.** A copy from before the switch still counts if release 5 took a review after it, as it did under that release.
