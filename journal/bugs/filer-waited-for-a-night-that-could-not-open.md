# A filer waited without end for a night that could not open

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** It was an open lead that this happens for a cancelled night that no order names. A tester saw the same when two of four banks had a holiday.
- **Cause.** A listener gave a night up only at its own order's cut-off, and counted only the banks that had cancelled.
- **Fix.** It also goes by the proposed cut-off, or else by ten minutes from the first question. Banks whose bulletins show a holiday count too.
- **Tests.** `test_the_job_ends_if_too_few_banks_will_open_its_night`.
- **Cost.** None.
