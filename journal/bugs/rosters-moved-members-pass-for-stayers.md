# Members that moved to new folders passed for stayers, and one dead member ended the consortium

**Found by** a model acting as a tester of this round's fixes, on real processes.

**How it showed.** Three of four came with new folders under their old names. The fourth died, and neither roster served.

**Cause.** Stayers are counted by name, so that all may rotate keys at once. Only the old node knows that it lacks the new key.

**Fix.** That node refuses to approve. A quorum is then leavers and true stayers, at least t+1 of them.

**Test.** `a_node_whose_bank_moves_to_a_new_folder_does_not_vote_as_one_that_stays`. The tester's script now ends at that refusal.

**Costs and misses.** A bank that moves counts among the t for that change. The tester's other idea, that `roster follow` give a waiting newcomer its succession, is not built.
