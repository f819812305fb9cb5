# A node that was back during a test run then made one alone, and missed the switch

- **Found by** a tester (a model), on real processes.
- **How it showed.** The others had passed and served again. The latecomer caught up, left for a run of its own, and still said `upgrading` a minute after the switch.
- **Cause.** A node is called until over t members have reported a pass, and they report only after a second check of their archives.
- **Fix.** A node that starts after the time serves on for a minute, unless a peer's link goes down, which is what a run that is yet to begin looks like. After a longer check it is away for 70 s at most, since a lone run now gives up.
- **Test.** `test_a_node_that_is_back_after_the_others_test_run_makes_none_alone`.
- **Cost.** If all nodes were down at the time, their run begins a minute later.
