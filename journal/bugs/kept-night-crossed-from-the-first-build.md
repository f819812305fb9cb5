# A kept night crossed the switch from 0.5.0 with no gate

- **Found by** the author of the gate (a model), as a limit. A tester (a model) showed it on real processes.
- **How it showed.** Three banks on 0.5.0 kept a night after their test run, while the fourth was down. One bank died at the switch, and every query of that night stalled.
- **Cause.** Version 0.5.0 could stage while nothing was kept. The next release's last check comes before the choice, so it cannot see a night that is kept after it.
- **Fix.** A node that has no gate cannot stage. The package has 0.5.1, so the step is a restart. That also removes the search of the archive for anything that keeps. A node that has missed the switch can still stage, as it has no vote.
- **Test.** `test_the_first_build_cannot_stage_although_nothing_is_kept_yet` and `test_a_node_that_goes_back_to_the_first_build_is_unstaged`.
- **Cost.** One restart of each node before staging, which the upgrade notes already asked for.
