# A newcomer refused a reader that waited for its first result there

- **Found by** a tester (a model) of the [copies](../copies.md), on real processes.
- **How it showed.** `reader fetch --wait` exited 4 for a night that was still open.
- **Cause.** A copy let the key past the listener's gate, and the next check knew only the readers of this member's results.
- **Fix.** Such a reader is told how the night stands.
- **Test.** `test_a_reader_gets_its_part_when_no_member_of_its_night_remains`.
