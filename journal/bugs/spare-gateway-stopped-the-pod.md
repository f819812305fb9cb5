# A spare gateway kept the pod from starting

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** The pod's `init` exited 2 once `node.toml` listed a second gateway.

**Cause.** A repeat of `init` compared its options with the present settings.

**Fix.** Once the bank has joined, a setting that differs stays in use, with a warning. Before that, further gateways are no difference.

**Tests.** `test_a_pods_init_runs_again_after_the_settings_have_changed`, which fails on 0.6.0.
