# The report took a suppressed alert for no breach

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** An adapted clearing program had a `when` on its alerts. A breach went on while its alert was suppressed, and the report said `cured`.
- **Cause.** A blank alert was read as 0.
- **Fix.** A row whose alert is suppressed is `unconfirmed`, and a note counts the suppressed alerts. A breach that follows a suppressed alert is not called `new`. A search does not count such cells as within their limits.
- **What stays.** `breach` is still false in such a row, as in every unconfirmed one. Making it null would break readers of the API.
- **Tests.** `a_suppressed_alert_is_neither_cured_nor_new` and `a_suppressed_alert_is_not_within_its_limit`.
- **Cost.** Every group with a suppressed alert is in the default view.
