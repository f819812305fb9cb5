# A bank that was down never joined tonight after a change of terms

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** Tonight opened while a bank was down, and the others then changed the floor for later nights. The bank approved it under neither its old order nor its new one.

**Cause.** An order joined only on the terms in force, and new terms clear the list of nights.

**Fix.** The order works out the standing terms from the open night's own proposal, and joins if their digest is its own or the one that it keeps to with `--until-agreed`. More than t orders must have approved that proposal, and with a publisher more than t banks must have called the night under those terms. [The options](../nights-keep-their-own.md).

**Test.** `test_a_bank_that_was_down_joins_tonight_although_later_nights_have_other_terms`, and the next test for a fixed catalogue.
