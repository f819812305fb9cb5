# A review by copy removed holidays

**Found by** a model acting as a tester, on real processes.

**How it showed.** Two banks gave the catalogue of a publication as their review. Its holiday was gone, and orders scheduled that night.

**Cause.** Any review took back the granted holidays that it lacked, and a copy has none.

**Fix.** Only a review by revision takes one back.

**Test.** `a_review_by_copy_takes_no_holiday_back`.
