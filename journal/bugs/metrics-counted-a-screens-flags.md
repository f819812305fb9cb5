# The metrics gave the exact count of a screen's flags

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** A token without rights read 2,013 and then 2,014 as the demand for one kind of stock, which was the number of notable groups.

**Cause.** After the seal, the demand follows what the screens have found.

**Fix.** For screened kinds the status has powers of two, which say no more than the traffic does. The stock still equals the demand exactly when all is made.

**Tests.** `one_more_flag_changes_neither_the_demand_nor_the_stock_that_is_shown`.
