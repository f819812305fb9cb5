# `filer verify` passed a receipt that the pinned roster never signed

**Found by** a model acting as a tester, who copied `nights/` from a rehearsal with another consortium.

**Cause.** A kept night was checked under the roster that was kept beside it. Only its program was held against the pins.

**Fix.** The night's roster and the receipt's must be the pinned one or its ancestors. The night must have the prefix, and the name that was asked for. A filer now also saves the
ancestors of its pinned roster, so that one which is pinned anew can verify its earlier nights.

**Test.** `a_kept_night_must_fit_the_pins_and_its_name_and_a_failed_read_is_no_absence`.

**Cost.** After `filer.json` is given a new fingerprint by hand, earlier nights verify only once a `submit` has reached a listener.
