# A name from before 0.3.0 can be used again if t or fewer members know it

- **Found by** the developers, by reading.
- **How it shows.** A quorum of the members joined after a session of an earlier release. They can run another under its name, which the founder refuses.
- **Cause.** Transfers of that time list no names, so members recall them, and the ledger needs t+1 witnesses.
- **Why it is open.** On one member's word, a liar could bar tomorrow's name every day. A cancelled name has no proof at all, so for it no fix is possible. A result's certificate is a proof, but it would let newcomers test guesses at an outcome
  from before their time. A receipt would prove some names without that; members would have to check it against the old roster and then join the recall. That was not built.
- **Test.** `a_name_from_before_an_upgrade_is_barred_although_only_t_members_have_its_result`, expected to fail.
