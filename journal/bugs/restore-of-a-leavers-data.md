# A node served the private outputs of a bank that had left, from that bank's `data/`

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** A bank restored a leaver's folder by mistake. It started, passed `doctor`, and gave the leaver's private row as its own. 0.2.0 did too.
- **Cause.** Only a roster's store said whose it was, and a leaver has none.
- **Fix.** The archive has its bank's name, and a folder without a key of that name refuses it.
- **Tests.** `the_data_of_a_bank_that_has_left_is_refused_at_another`.
- **Cost.** An archive that was last run by an earlier release has no name yet, and is not covered.
