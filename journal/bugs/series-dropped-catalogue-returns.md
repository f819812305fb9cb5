# A new publisher revived a dropped catalogue

**Found by** a model acting as a tester, on real processes.

**How it showed.** After a time with a fixed catalogue, naming a publisher put the tables from before that time in force. A breach had no alert.

**Cause.** The reviewed tables stayed in the ledger under terms with no publisher.

**Fix.** New terms start from an empty series, and take the reviewed tables only if they have a publisher.

**Test.** `a_fixed_catalogue_ends_the_reviewed_tables`.
