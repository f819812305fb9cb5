# A new follower took a side run's program

- **Found by** a model acting as a tester, by reading.
- **How it showed.** The nights disclosed alerts. A side run disclosed cells, and its suffix was its cut-off in some time zone. A follower that then set its first order without a file got the side run's level.
- **Cause.** Without an order, the node took the newest result that any timetable could have named.
- **Fix.** The new order is refused if that result has a time which its timetable lacks. An approval by hand of `{"order": PREFIX}` has no timetable to go by, so it takes no result with a time in its name. The bank gives a file instead.
- **Not chosen.** Allowing only the offsets of real zones still lets in every whole hour.
- **What is left.** A preview still shows such a job, since the command asks for one before it gives the timetable.
- **Test.** `an_order_takes_no_job_from_a_session_at_a_time_that_its_timetable_lacks`.
- **Cost.** A follower that sets its first order just after a change of the cut-offs needs a file. So does a bank without an order that approves by hand after a night with a time in its name.
