# A filer that 0.5.0 made cannot repeat its book before the switch

**Found by** a tester (a model), on real processes. Members on release 5 gave the receipt. Each repeat then waited, and exited 5 with "there is no receipt yet".

**Cause.** `filer init` asks no member, and gives the folder to its own release. That believes an earlier receipt only once a quorum answers its challenge, which release 5 cannot.

**Not fixed.** A folder only moves to later releases, and one that 0.5.0 has used may have drafts and a layout that release 5 cannot read. `init` would have to learn the release in service.

**Test.** `test_a_new_filer_can_repeat_its_book_before_the_switch`, which is expected to fail.
