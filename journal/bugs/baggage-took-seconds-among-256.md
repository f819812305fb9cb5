# Among 256, a member that had missed a few rounds took seconds to choose a block's parents

**Found by** a model, in a profile of one node during a night among 256 members on 100 machines.

**How it showed.** The result came after 211 s, and 44 honest members took up to 110 s more to deliver it. One of them used a whole core while its log was 84 rounds behind. In the profile, look-ups of parents took several times as long as the log's signatures.

**Cause.** Once one late block is in their history, all blocks since a party's own last one are weighed as baggage. It walked them once for each author, and looked up n parents at each step. That is n³ for each round that it had missed.
By the time that it had made its block it had missed more rounds. The benchmarks of a round and of a restart did not show it, since no block is late in them.

**Fix.** The walk goes by sets of authors, and so meets each block once for each author. After eight rounds among 256, the choice takes 0.1 s in place of 10.7. It chooses the same parents.

**Tests.** `a_party_that_has_made_no_block_for_eight_rounds_meets_each_block_once_for_each_author`.

**Cost.** None.
