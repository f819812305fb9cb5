# `id` in a date's name turned off the check for dates

- **Found by** a model acting as a tester.
- **How it showed.** Two days' positions under `business_date_id` were added. So were two files whose dates stood under `as_of` and `ledger_date`.
- **Cause.** `id`, `code` and `ref` marked a column as no date, even beside `date`. Between files, only dates under known or equal names were compared.
- **Fix.** Those words count only in a name that does not say `date`. Files that both have dates must have one in common.
- **Tests.** `the_id_of_a_date_is_a_date`, `files_of_two_days_do_not_add_up_whatever_their_dates_are_called`.
- **Cost.** Such books need `--where` or `--ignore`.
