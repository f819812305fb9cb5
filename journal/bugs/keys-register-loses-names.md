# `reader label` left out names on a further sheet or above the header

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Listed firms stayed blank, with exit 0. So did every row of a table without `key(party)`.
- **Cause.** The register's reader had no guard for lines outside its table, and labelled each table by itself.
- **Fix.** A line outside the table is refused if it has a wanted key, and likewise in a list of readers. One table's numbers name the same rows in the others.
- **Tests.** `a_registers_names_reach_every_table_or_it_is_refused`.
- **Cost.** None.
