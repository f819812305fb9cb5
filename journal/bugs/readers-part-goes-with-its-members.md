# A reader's part went with its night's members

- **Found by** a tester (a model), on real processes.
- **How it showed.** Three of four founders were replaced, and the last lost its disk. No listener had the part any more.
- **Cause.** Parts were in no record, and newcomers got none.
- **Fix.** [Copies](../copies.md) have the parts, and are encrypted to the readers too. Any listener gives them out, and the reader checks them.
- **Tests.** `test_a_readers_part_outlasts_changes_of_members_and_one_lost_disk` and `test_a_reader_gets_its_part_when_no_member_of_its_night_remains`.
