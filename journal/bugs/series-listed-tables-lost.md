# Restores in turn lost the tables that awaited reviews

**Found by** a model acting as a tester, on real processes.

**How it showed.** A revision was still listed, but no member had it, so its review waited for ever.

**Cause.** Members kept such tables, and never fetched them.

**Fix.** Each member fetches the listed tables and tells the ledger. It has caught up only with all that a quorum has.

**Test.** `test_tables_that_await_reviews_outlast_every_disk`, `a_member_catches_up_only_with_the_listed_tables_that_a_quorum_has`.

**Cost.** One more vote from each member for each publication.
