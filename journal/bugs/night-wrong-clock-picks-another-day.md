# One wrong clock made `night` file today's book in tomorrow's night

**Found by** a model acting as tester, on real processes.

**How it showed.** A node's clock was nine hours ahead for three seconds, just as the job began. The job waited for the next day's night, which certified its book.

**Cause.** `GET /v1/tonight` took the date from the node's own clock alone.

**Fix.** It takes a time on which t+1 members' clocks agree, as an order does when it is set. Without one it says that it cannot tell.

**Test.** `test_a_wrong_clock_gives_a_job_no_other_days_night`.

**Cost.** At a node with fewer than t peers, a job waits unless it has `--session`.
