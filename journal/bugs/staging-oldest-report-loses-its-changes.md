# The switch took the changes out of the oldest night's report

- **Found by** a model acting as tester, on real processes.
- **How it showed.** A report listed new and cured breaches, also after the night before was discarded. After the switch it said that there was no earlier night.
- **Cause.** The upgrade drops the saved reports, as some of release 5's cures were wrong, and kept only [their unconfirmed breaches](staging-switch-forgets-unconfirmed-breaches.md).
- **Fix.** It keeps all that each knew of earlier nights. A report whose night before is gone takes its lines from the result and their changes from there. Under an adapted program an ended breach is `unconfirmed`, as it is where the bank set rows aside.
- **Tests.** `test_the_oldest_report_keeps_its_night_before_at_the_switch` and `a_recalled_cure_stands_only_under_a_plain_program`.
- **Cost.** The discarded night's job is unknown. If only that one was adapted, or had another currency, the report repeats release 5's `cured`.
