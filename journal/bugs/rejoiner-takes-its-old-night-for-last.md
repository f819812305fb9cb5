# A bank that had rejoined took a night of its first membership for last night

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank left, a regrouped night ran, and the bank was added again. It took the old groups on the followed member's word, and so the other followers did.
- **Cause.** It fetched its old results, and had none of the nights in between.
- **Fix.** No result from before a roster that lacks the bank is last night, or gives a follower its job. The bank starts as a newcomer does.
- **Test.** `a_bank_that_has_rejoined_does_not_go_by_a_night_of_its_first_membership`.
- **Cost.** Such a bank must give a file for its first night.
