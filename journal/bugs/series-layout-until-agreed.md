# A new currency had books refused under the old terms

**Found by** a model acting as a tester, on real processes.

**How it showed.** With `--until-agreed` and a layout in euros, the daily job exited 2 while nights were still in dollars.

**Cause.** An order had one layout.

**Fix.** It also keeps the last that does not fit its terms, and a book gets the one that fits its night. Both are in the one field, since the ledger names 0.4.0's orders by their encoding.

**Test.** `test_a_bank_keeps_its_old_layout_until_a_new_currency_is_agreed`.
