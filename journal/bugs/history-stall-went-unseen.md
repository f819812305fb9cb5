# The recorder saw a stall too late to check it

- **Found by** a run of the tests, in which `more_than_t_away_stall_the_night_until_they_return` failed under load. A model that wrote none of it traced the cause.
- **How it showed.** The report had no `Stalls` line, since the check applied to no bank.
- **Cause.** The client was the only reader of its node's status. A stall leaves its next decision unanswered for 20 s, and it read nothing meanwhile. The check allows 25 s.
  In a run that passed, an idle client noted the stall after 10.0 s, and one that had called the cut-off after 23.4 s. The nodes were not at fault.
- **Fix.** A thread of its own reads each status every second. The check also applies to a bank that is between two nights. The drill and the 25 s are unchanged.
- **Tests.** That drill, and `a_stall_that_names_nobody_breaks_its_promise`.
