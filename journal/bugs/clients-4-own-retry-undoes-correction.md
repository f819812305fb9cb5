# The clients' own retry undid a correction

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A proxy lost the answer to a `submit`, and said 502 for three seconds. The client sent the draft again by itself, after an operator's correction, and the draft counted.
- **Cause.** Both clients repeat a POST on 502, and sent no key unless the user gave one.
- **Fix.** They make up a key for each call. A new key with the newest figures joins that submission, so repeats still make no version. If the proxy loses the request and not the answer, the key is unknown to the node. So each try also says how long ago the first was, and the node dates the book from then.
- **Test.** `test_a_clients_own_retry_undoes_no_correction`, for both clients and both losses. `a_new_key_with_the_newest_figures_makes_no_version_and_is_remembered`.
- **Tried and dropped.** The test first made the correction within milliseconds of the lost request, and failed on a loaded machine for that reason.
- **Cost.** A session takes 4,096 keys from a bank, so that many repeats. A request that never reached the node is dated late by its retry's own delay, so a correction that comes within that delay of the first try can still lose.
