# Stale approvals by hand stopped an order's nights

**Found by** a tester (a model), on real processes.

**How it showed.** With 16 at two of four banks, the night never opened.

**Cause.** They filled the bank's places, and had no cut-off by which to give way.

**Fix.** The ledger lists eight more for each bank, which only orders' nights take.

**Test.** `test_stale_approvals_by_hand_stop_no_standing_order`.

**Cost.** A liar can have the ledger keep 96 KiB of terms, where it was 64.
