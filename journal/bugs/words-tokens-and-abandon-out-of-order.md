# After a pause, `token new` or `abandon` could outlast the command that took it back

> Outdated by [decisions](../decisions.md).

- **Found by** a model, by reading. Two models acting as testers showed it on real processes.
- **How it showed.** The retry of `token new` was taken after the `token revoke` that had followed its first try, and the token worked. So it was for `abandon` and `--withdraw`, and for `cutoff` after `cancel`.
- **Cause.** A paused node has each waiting change sent again, with its age. [Only some endpoints](own-retry-undoes-a-later-word.md) heeded that age.
- **Fix.** Changes of one token, and votes on abandoning one session, take the place of their first try. `cutoff` and `extend` give way to a later `cancel` or approval of new terms, either of which drops such a vote.
- **What is left.** `cutoff` and `extend` are not refused for a first try from before the node's start. That would fail a timed job at every restart, to guard against a `cancel` and an `approve` that both came between its tries.
- **Tests.** `test_a_token_does_not_outlast_the_revocation_that_followed_it`, `test_nor_does_a_vote_to_abandon_outlast_its_withdrawal`, `test_nor_does_a_word_on_the_cut_off_outlast_a_cancel` and `test_a_word_on_the_cut_off_lands_on_no_terms_that_were_approved_later`.
- **Cost.** The earlier command exits 4. So does a change of a token or a vote on abandoning that is retried across a restart of the node.
