# A retired key behind a link was not erased

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Only the link in `keys/` went, and nothing said so.
- **Cause.** The node removed the name that it had read.
- **Fix.** It removes the link's target too. If that fails, or the file has another hard link, the log says to erase it.
- **Tests.** `test_a_retired_key_behind_a_link_is_erased_or_named`.
