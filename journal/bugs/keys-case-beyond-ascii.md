# Turkish, Greek and some German names missed their own capitals

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `Deniz Tekstil` missed `DENİZ TEKSTİL`. Thai words that differ in a tone mark were one key, and so were `2030-1-15` and `2030-11-5`.
- **Cause.** Cleaning converted to capitals, which is no case folding, and kept only letters and digits.
- **Fix.** Release 8 has a [new cleaning](../cleaning-of-keys.md), which the terms name. Earlier results are labelled with the old one.
- **Tests.** `every_name_matches_its_own_capitals`, `cleaning_keeps_what_tells_two_keys_apart` and `test_each_night_has_one_cleaning_and_is_labelled_by_it`.
- **Cost.** A reader needs the new client, or the new recipe, for the keys whose numbers have changed. `2030-1-15` still matches `2030-11-5`, which is known issue 231.
