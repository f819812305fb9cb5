# The status named an old result as the last, and showed no votes to cancel

- **Found by** models acting as testers, by reading.
- **How it showed.** A node that was catching up gave its disk's newest result as `last_result`, and the page showed it green, although `latest` was refused. The metric of alerts was 0 for an output that was suppressed. And the manual has a restored bank check its vote to cancel in the status, which had none.
- **Cause.** The guard on `latest` and the count of unknown alerts had been added in one place each.
- **Fix.** `last_result`, `last_contribution` and their metrics have that guard. An output that is suppressed throughout has no sample, and a second metric counts what is suppressed. Each session lists who votes to cancel it.
- **Tests.** `the_status_names_no_last_result_while_the_disk_may_be_a_backup`, `the_summary_does_not_count_a_suppressed_alert_as_checked`, `a_vote_to_cancel_is_shown_and_no_retry_of_the_approval_takes_it_back`.
- **Cost.** A node that starts without a quorum names no last result, though it still lists and serves its results.
