# After a rotation and a lost disk, a member never served a leaver again

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Every holder of a leaver's last result was up, and it got a link to none.
- **Cause.** An erased key's link key was only in `data/`.
- **Fix.** It is a sealed record too, and the node answers under that roster as soon as `recover` has put it back.
- **Test.** `test_restored_members_with_new_keys_still_serve_a_leaver`.
