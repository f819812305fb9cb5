# The switch takes the changes out of the oldest night's report

- **Found by** a tester (a model), on real processes.
- **How it showed.** A report listed new and cured breaches, also after the night before was discarded. After the switch it said that there was no earlier night.
- **Cause.** The upgrade drops the saved reports, as some of release 5's cures were wrong, and keeps only [their unconfirmed breaches](staging-switch-forgets-unconfirmed-breaches.md).
- **Fix.** None was tried. The upgrade could keep the other changes too, for programs whose cures were sound.
- **Test.** `test_the_oldest_report_keeps_its_night_before_at_the_switch` is expected to fail.
