# Members that had moved to new folders served no leaver

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Members lost host and key in turn. After a lost disk, a leaver's `recover` then never ended.
- **Cause.** They lacked their link keys of its last roster.
- **Fix.** None of its own. Members now stand in under such a roster with their present keys.
- **Test.** `test_members_that_have_all_moved_serve_a_leaver`.
