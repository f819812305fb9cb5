# A bank that was removed while it was away could not fetch its last results

- **Found by** the developers, who are models, by reading.
- **How it showed.** A bank filed, went down, and was replaced. Its node learnt that it had left, and had no result of the night in which its book counted. It also gave an older result as `latest`.
- **Cause.** Under an earlier roster a node only told callers what came next. Only the engine served and fetched results, and only among members of the roster in service.
- **Fix.** For each ended roster that dropped a bank, a member runs a *library*: the engine's own rationed serving, over the archive alone. It answers only banks that are in no later roster, only under their last roster, and only for rosters that
  they were in. The leaver's engine takes its own roster for an earlier one, and runs nothing but the fetching of earlier rosters' results. It dials until it has them all, and keeps its copy of a book until then, for the report.
- **What lost.** A new exchange of notices would have repeated the batches, the rations and the rules for discarded results. To make the change wait would keep a dead member from ever being removed.
- **A wrong guess.** The first test left only one member up. A leaver switches only once t+1 members that stay have shown that they know of the change.
- **Tests.** `a_bank_that_was_removed_while_away_gets_the_results_of_its_own_time_and_no_other`, `a_leaver_that_lacks_a_result_calls_no_older_one_the_latest_and_goes_on_after_a_restart`, and on real processes
  `test_a_bank_that_was_removed_while_away_gets_its_last_result`, which was expected to fail.
- **Cost.** A thread for each such roster. A leaver's last key reads the results of its time for as long as members keep them. A leaver that lacks a result has no `latest` until it gets it.
