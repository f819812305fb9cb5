# A condition that one bank could meet got no warning if it counted through a map

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `when sum(x != 0, group_of, bank) >= t + 3` counts cells, and was approved under `unless_warned`. Every bank then read one bank's position. A value named `sum` hid a warning too, and `rename` that of a histogram.
- **Cause.** A sum that left one axis fewer was taken to be over `bank` alone, but a map leaves as many. Any name in scope was taken for a user's function. `rename` did not move what is known about its axis.
- **Fix.** Only a sum that names at most one axis gets that credit. A name must be a function's. `rename` moves the axis's marks.
- **Test.** `no_spelling_hides_one_holder_or_a_histogram`.
- **Cost.** A sum over `bank` and a map is always warned of, also if the map is one to one.
