# A clock that drifted was never noticed while the links stayed up

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A node's clock gained 200 s in steps of 1 s. `doctor` said that it agreed with the others, and the node discarded a result early.
- **Cause.** Clocks were compared only in a link's greeting, which only a jump renewed.
- **Fix.** Each end puts its time in a report every 10 s. The skew is worked out afresh from the last three readings and the node's own clock as it is now.
- **Test.** `the_skew_follows_a_drift_either_way_and_not_one_late_reading`, and `a_clock_that_drifts_is_noticed_while_the_link_stays_up`.
- **Considered and dropped.** Comparing with the monotonic clock misses a bad oscillator, which drives both. Greeting again every hour would break transfers.
- **Cost.** A field in the link's report, and one small packet every 10 s on an idle link.
