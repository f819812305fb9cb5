# After a consortium had grown, t lost disks lost old results

- **Found by** a tester (a model), on real processes.
- **How it showed.** Four banks ran a night. One left and seven joined, so t was 3. The three that stayed lost their disks at once, and no member had the night any more.
- **Cause.** Results were sealed once their holders were at most twice the *old* roster's t.
- **Fix.** The greater t of the two rosters counts.
- **Test.** `test_t_lost_disks_of_a_grown_consortium_lose_no_old_result`.
