# A damaged sealed book would have stopped a leaver's next upgrade

**Found by** a model that read the code. It was not run on real processes, and no released folder has that table.

**Cause.** An upgrade passes over damage in the tables in which a running node does. It has a list of those, which lacked the new table of sealed books.

**Fix.** The list has it.

**Test.** `an_upgrade_passes_over_damage_in_exactly_the_tables_in_which_a_node_does`, which compares the list with the node's code.
