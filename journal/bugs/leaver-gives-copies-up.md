# A leaver called a result lost although a member had its copies

- **Found by** a tester (a model), on real processes, twice.
- **How it showed.** `result` exited 4 while only one member of the leaver's last roster ran. It also did for good if that member had been restoring when the two first met.
- **Cause.** A leaver opened copies only once all but t members had answered. And it compared records once for each link, although members send it no news.
- **Fix.** It opens copies at any time, since each proves itself. While it lacks a result, it compares again every half minute.
- **Test.** `test_one_member_gives_a_leaver_its_copies`.
