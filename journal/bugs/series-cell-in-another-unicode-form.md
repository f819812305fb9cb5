# A publisher could draw a reviewed cell's rows into another group

**Found by** a tester (a model), by reading.

**How it showed.** With `--allow cells` it added `café` in its other Unicode form, which books that spell it so then name.

**Cause.** Labels were compared as bytes, and books are read as text.

**Fix.** Such a publication waits for reviews.

**Test.** `a_reviewed_cell_is_not_added_again_in_its_other_unicode_form`.
