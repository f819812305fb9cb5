# A member that put back an old folder with its latest keys said that it had left

- **Found by** a model acting as tester, on real processes.
- **How it showed.** The backup was from before three rotations, and `keys/` had only the first key and the last two. `status` said `has left`, and `recover` did not end.
- **Cause.** The node followed the rosters up to the first whose key was erased, and stopped there, as the old folder of a bank that has moved must.
- **Fix.** If that roster names the bank, and the folder has a key that no roster so far has had, the node asks the members' notices for the proven rosters that followed. If one has that key, it saves them as `history.json`, and goes on as it does when the operator brings that file. It tries at each start too, in case no member answered.
- **A second fix.** Release 5 still stops at that roster, and advises staging release 6. That then exited at each start, as it asked for the proof of the switch only with a key of `roster.json`, or as a leaver. It now asks with the last key in its history.
- **Tests.** `test_a_whole_folder_from_before_several_rotations_serves_again` and `test_a_whole_folder_from_before_two_rotations_follows_the_switch`.
