# A name from before 0.3.0 can be used again if t or fewer members know it

- **Found by** the developers, who are models, by reading.
- **How it shows.** A quorum of the members joined after a session of an earlier release. They can run another under its name, which the founder refuses.
- **Cause.** Transfers of that time list no names, so members recall them, and the ledger needs t+1 witnesses.
- **Why no fix is possible.** The released transfers are signed, and hold nothing from which a name can be read. So only those t or fewer members know it. The other n−t must run nights without them, since they may be dead. To those n−t, a run in which the
  witnesses are slow is the same as one in which the name was never used and the t are dead. They must open the night in the second, so they do in the first.
- **What would narrow it.** A witness that is heard in time could prove a name with its receipt. Its bare word will not do, or a liar could bar tomorrow's name every day, so a cancelled name could never be barred. That was not built.
  The witnesses themselves approve no such night.
- **Since [epochs](../epochs.md).** This is a stated limit. A node with both results refuses the bare name, and takes `NAME@ROSTER`.
- **Checked by** a model that did not write the argument. It holds for the names that no transfer lists. A staged upgrade carries every name in the signed lasting state.
- **Test.** `test_a_name_that_two_rosters_have_used_means_neither_result_until_the_roster_is_named` brings it about on real processes, and checks that refusal.
