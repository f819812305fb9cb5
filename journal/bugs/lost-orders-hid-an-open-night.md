# After disks were lost in turn, a filer's job denied the series

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Three of four members had yet to run `recover`. The job exited 2 while its night was open.
- **Cause.** A member left a lost order out of its bulletin, which said that it had none.
- **Fix.** It lists the order, with as much of today as the ledger shows. Without the time zone that is from noon UTC to the cut-off. At other times the job waits.
- **Tests.** `test_the_job_finds_its_night_while_the_members_lack_their_orders` and `members_that_have_lost_their_order_help_to_name_a_night_and_deny_none`.
- **Cost.** Outside those hours, a client of 0.6.0 does not count such a member among the 2t+1 that confirm the date.
