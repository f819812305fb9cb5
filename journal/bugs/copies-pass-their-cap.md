# A change of members went on without the copies that did not fit

- **Found by** the model that built the copies, by reading.
- **How it showed.** Past 1 GiB of a bank's copies, a result got only its certificate there. Its readers' parts then went with the last of its members.
- **Cause.** The cap was fixed, and a full one held a change back only for absent members.
- **Fix.** The [room for copies](../copies.md) follows each node's disk. A change that takes holders away waits until a quorum has them all, and `status` says `needs-room`. A copy may have 1 GiB, where it had 256 MiB, which is less than a job and its outcome can take.
- **Cost.** On small disks with many old results, such a change now needs more disk or a discard. A change of keys never does.
- **Test.** `no_change_takes_away_the_holders_of_a_result_that_a_quorum_has_no_room_to_copy`.
