# The switch took the changes out of the oldest night's report

- **Found by** a model acting as tester, on real processes.
- **How it showed.** A report listed new and cured breaches, also after the night before was discarded. After the switch it said that there was no earlier night.
- **Cause.** The upgrade drops the saved reports, as some of release 5's cures were wrong, and kept only [their unconfirmed breaches](staging-switch-forgets-unconfirmed-breaches.md).
- **Fix.** It keeps all that each knew of earlier nights. A report whose night before is gone takes its lines from the result and their changes from there. What release 5 called `cured` becomes `unconfirmed`. A first fix kept it under a plain program, and a model acting as tester showed that wrong after an adapted one.
- **Tests.** `test_the_oldest_report_keeps_its_night_before_at_the_switch` and `no_cure_is_recalled_from_a_night_whose_job_is_gone`.
- **Cost.** A true cure is `unconfirmed` in that one report. Release 5 saved the same for an eased test, and the discard erased the job that would tell them apart.
