# A bank that was removed while it was away got no copies

- **Found by** the model that built the copies, by reading.
- **How it showed.** A bank filed and went down. It and the night's other members were replaced, one by one. When it came back it never got that result, although members of its last roster held copies.
- **Cause.** Members gave a leaver only its own records. And a holder that left made its copy again for those that stayed, which dropped the earlier leaver's key.
- **Fix.** Members also give a leaver the copies of its own rosters' results, and it waits for those before it calls a result lost. A copy is for the last key of every member of its night.
- **What is left.** A leaver has links only under its last roster. If no member of that runs any more, it cannot reach the copies. [Stand-ins](leaver-outlasts-its-last-roster.md) have mended that since.
- **Test.** `test_a_bank_that_is_removed_while_away_gets_its_results_from_copies`.
