# Other tables counted only before the quorum

**Found by** a tester (a model), on real processes.

**How it showed.** Two of four banks gave coarse catalogues with a wider level, which ran on the old groups.

**Cause.** Such banks were counted once, when the terms got their quorum.

**Fix.** They are counted until the first night or review under those terms, and the tables are then checked again. At first members had erased the earlier terms by then, so that check never ended and nights waited. Seed 15 of `test_series_model.py` showed it, and they now keep those terms.

**Test.** `other_tables_keep_the_reviewed_ones_from_a_new_program_also_after_its_quorum` and `a_member_keeps_the_earlier_terms_while_carried_tables_may_become_contested`.
