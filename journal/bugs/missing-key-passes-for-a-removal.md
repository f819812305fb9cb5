# A node whose key file had gone took a change for its own removal

- **Found by** a model acting as tester, by reading. It was then shown on real processes.
- **How it showed.** `roster approve` exited 0 for a roster with the bank's own card, and said that the node would turn read-only. With an older key still in `keys/`, it would have, and a leaver erases its kept shares.
- **Cause.** To find no key for a roster was taken for having no place in it.
- **Fix.** If the next roster has the key in service or the one on `card.json`, a missing key is an error. The approval is refused, and at the switch the node stops and says so.
- **Test.** `test_a_node_whose_key_file_has_gone_does_not_take_itself_for_removed`.
