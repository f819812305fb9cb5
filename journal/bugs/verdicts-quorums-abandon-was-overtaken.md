# A quorum's votes to abandon were all confirmed, and the night got a result

**Found by** a model acting as a tester, on real processes.

**How it showed.** Three of four banks got 204 for `abandon`, and the night was certified with its outcome.

**Cause.** The quorum was counted at the end of a commit, but an outcome was fixed at the vote that made t+1.

**Fix.** The quorum is counted as each vote is applied.

**Tests.** `a_quorums_votes_to_abandon_count_although_the_outcome_is_named_later_in_their_commit`.
