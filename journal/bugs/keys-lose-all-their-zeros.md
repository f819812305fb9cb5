# Keys that had all lost their leading zeros missed in silence

- **Found by** a model that read the manual's limits, and saw that a layout could know better.
- **How it showed.** An export that had `004711` one night and `4711` the next was filed both times, under one layout.
- **Cause.** Lost zeros were known only by other keys of the same book that still had theirs.
- **Fix.** `layout new` pins the width of padded keys as `key-digits`. Without that line the file could be a true list, which stays a limit.
- **Test.** `a_layout_refuses_keys_that_have_all_lost_their_zeros`.
- **Cost.** An older layout must be made again to get the line.
