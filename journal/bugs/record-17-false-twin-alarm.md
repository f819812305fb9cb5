# A node that restarted while a peer was paused was told that another node uses its key

- **Found by** a model acting as a tester, in a random record of 10 members.
- **How it showed.** `doctor` advised rotating the key, after a plain restart.
- **Cause.** The paused peer read the ended run's last packets together with the new run's call. It took the old link for alive and refused the call once, and one refusal counted as proof.
- **Fix.** A refusal counts only if it comes more than 6 s after that peer's first. By then an ended run's link is down.
- **Test.** `a_run_that_the_peer_hears_only_for_a_moment_longer_is_no_twin`.
- **Cost.** A true twin is reported 6 s later, and one that lives for less is not reported.
