# Turkish, Greek and some German names miss their own capitals

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `Deniz Tekstil` missed `DENİZ TEKSTİL`. Thai words that differ in a tone mark are one key.
- **Cause.** Cleaning converts to capitals, which is no case folding, and keeps only letters and digits.
- **Fix.** **Still open,** as known issues 230 and 231. Every bank must clean alike, so it needs release 8. To refuse such names would refuse every Turkish and Greek list, although two banks that both write capitals match today.
- **Tests.** `every_name_matches_its_own_capitals` and `cleaning_keeps_what_tells_two_keys_apart`, which are expected to fail.
- **Cost.** None.
