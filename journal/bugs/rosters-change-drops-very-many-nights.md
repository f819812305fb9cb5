# A change of roster that dropped over 32 nights lost the oldest approvals and votes

- **Found by** a model, by reading.
- **How it showed.** A change dropped 51 open nights, and waited for a sealed one. A bank's vote to extend the first was gone under the new roster. No disk was lost.
- **Cause.** The words on dropped sessions counted as idle, and the ledger keeps 32 of those. A node drops a word below that floor as if it were a backup's. The transfer also kept only 48 words, however few banks shared it.
- **Fix.** Once a successor is chosen, the ledger keeps as many of a bank's words as the transfer holds, and the transfer is filled. That is 4800/n: 1,200 among 4 banks, 48 among 100, and 18 among 256, where the ledger still keeps 32.
- **What is left.** Beyond that the oldest are lost. A transfer is one signed statement that a message must hold, so its size is bounded, and open nights are not. Sending it in parts, or a list of dropped names in the ledger for the nodes that stay up, is a new format that we did not risk this late.
- **Tests.** `votes_cross_a_change_that_drops_many_nights` and `a_transfer_has_as_many_of_a_banks_words_as_its_part_holds`.
- **Cost.** A rule of the ledger changes. While a change completes, liars can make it keep up to 4,800 words in all.
- **Since [epochs](../epochs.md).** The transfer holds only a digest, and all of a bank's decisions cross. `a_vote_crosses_a_change_that_drops_hundreds_of_nights` replaces those tests of the transfer.
