# The old node of a bank that joined again caught up for ever once another old member had retired

- **Found by** a model acting as a tester. It is a case that [the fix for leavers](rosters-leavers-that-got-no-results.md) missed.
- **How it showed.** A bank filed and went down, and was removed and added again. Another member was removed and switched off. The bank's old node then refused `latest` as "catching up" for good, and kept its figures on its disk.
- **Cause.** Its history ends at the roster that dropped it, so it counted the retired member as a source. It gave up only when every source had said that it has nothing.
- **Fix.** A member now says that it serves this key no more, as distinct from lacking the result. t+1 such answers include an honest one, and end the wait.
- **Not taken.** A timer, or a count of those that lack it. Either would make an ordinary leaver give up a result whose only holder is down.
- **Tests.** `a_party_gives_a_roster_up_once_an_honest_member_serves_its_key_no_more`, and `test_the_old_node_of_a_bank_that_rejoined_waits_for_no_retired_member`, which was an expected failure.
- **Cost.** One more byte in an answer.
- **Left.** It still waits while t or fewer members of its last roster answer, since those could all be liars. Stop it then, save the results that it has, and erase its `data/`.
- **Since [epochs](../epochs.md).** It still waits for the result, but erases its books: `test_a_bank_that_has_left_erases_its_book_although_no_member_answers`.
