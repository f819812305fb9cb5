# A healthy cold night took more disk than approval reserved

- **Found by** a tester (a model), as known issue 169. A reviewer (a model) traced it.
- **How it showed.** Four healthy nodes held up to 4,493 MiB where approval asked for 3,524.
- **Cause.** The 240 MiB of items that stay in memory were on the disk as their dealings and products, which take up to 15 times as much. A slow node also acked lots faster than it finished them.
- **Fix.** A finished lot's items are always written, and its dealings erased. A node takes lots only as they fit. See [asking for disk](../asking-for-disk.md).
- **Test.** `a_finished_lot_leaves_only_its_items_on_the_disk` and `a_party_with_little_free_space_takes_few_lots_at_once_and_the_night_ends`.
- **Rerun.** That night, of 800,000 cells among four, ended on disks with just 3,532 MiB free, and the fullest held 2,851. The register among seven, which first showed it, was not run again.
- **Cost.** Up to 240 MiB more are written in a night, and for a cold one each window.
