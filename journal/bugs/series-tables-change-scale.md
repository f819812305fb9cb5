# Tables were read at another scale

**Found by** a model acting as a tester, on real processes.

**How it showed.** A limit of 1000 was certified as 10.00 after the banks changed its type, and as 100000.00 when the publisher's copy of the program had the other type. Limits also outlasted a change of currency.

**Cause.** A publication held bare numbers, and only their count was checked.

**Fix.** Tables carry the declarations that read them, and count only under the same. Reviewed tables do not cross into another currency.

**Test.** `tables_count_only_under_the_declarations_that_read_them`, `limits_take_a_first_currency_and_no_second`.

**Cost.** A series with its own program needs its tables again after the upgrade from 0.4.0.
