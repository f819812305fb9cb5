# Staging did not weigh a night that was approved by hand

- **Found by** a developer (a model), when release 8 came to charge a night more disk than release 7.
- **How it showed.** A node with too little disk for an open night under the new release staged it all the same. It would have refused that night after the switch.
- **Cause.** The probe weighed only the jobs of standing orders.
- **Fix.** It also weighs each night without a result that the bank and a quorum approve. The node repeats the probe after the test run, so a night that opens later counts too.
- **Test.** `test_a_node_does_not_stage_while_its_disk_cannot_hold_an_open_night`.
- **Cost.** The probe compiles those nights. One that would end before the switch also counts, until it has its result.
