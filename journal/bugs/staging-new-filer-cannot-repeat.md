# A filer that 0.5.0 made could not repeat its book before the switch

- **Found by** a tester (a model), on real processes.
- **How it showed.** Members on release 5 gave the receipt. Each repeat then waited, and exited 5 with "there is no receipt yet".
- **Cause.** Release 6 believes an earlier receipt only once a quorum answers its challenge, which release 5 cannot. Nothing signed told the two apart.
- **Fix.** Members of release 6 sign another `method` when a night opens. For a night that a quorum opened with the bare one, a filer does as release 5's own does, unless it knows of a later roster.
- **Test.** `test_a_new_filer_can_repeat_its_book_before_the_switch_and_after`.
- **What lost.** On a listener's word for its release, a liar could switch the challenge off. And a folder cannot go back to release 5, which reads neither its drafts nor its labels.
