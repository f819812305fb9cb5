# A node ignored a certificate that contradicted its own results

- **Found by** reading, by a model. It takes more than t liars, or a bug.
- **How it showed.** A node whose last result was not the one that a quorum had built on waited for the next in silence, and went on serving its own.
- **Cause.** A certificate that did not follow the node's last was dropped like any junk.
- **Fix.** If a quorum of the present roster has signed it for the node's next place, the node halts and says so.
- **Test.** `a_party_halts_on_a_quorums_certificate_that_follows_another_result`.
- **Cost.** One check of signatures for each such offer.
- **Left.** Nodes do not compare results that both have, so a split shows only with the next result that one fetches.
