# A small stock of many kinds outgrew its estimate

- **Found by** the simulator, in `seeds disks --handover --largest 7 --from 910024` of version 0.4.0.
- **How it showed.** A party held 264,602 bytes on a disk of 251,609, nearly all for one night whose estimate was 248,527.
- **Cause.** The estimate let a small stock double. But each of this one's 22 kinds has spares of its own, however few of its items are wanted.
- **Fix.** It allows 1 KiB more for each kind and king. That figure is an allowance, and no proven bound. Estimates of stocks over 256 KiB are unchanged.
- **Tests.** `a_small_stock_of_many_kinds_stays_within_its_estimate`.
