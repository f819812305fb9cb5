# A restart began a held night's wait again, and counted the downtime as time that the night was held

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A change of roster held a night back for 18 s. A needed node was down for 70 s after it opened, and then waited 94 s more before it voted to seal.
- **Cause.** The time owed was all the time since the hold began, and its timer was only in memory.
- **Fix.** A node saves when it first saw the session open. It owes the time up to then, from then.
- **Test.** `a_later_start_owes_a_held_session_only_the_rest_of_its_time`.
- **Cost.** One more write for a held night. The five minutes that a late night gives the members still begin again at a restart.
