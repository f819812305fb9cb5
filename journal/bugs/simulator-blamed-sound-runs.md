# The simulator blamed sound runs

- **Found by** the simulator, on new seeds. The first three kinds repeat at `20107d1e`, with `seeds MIX --handover --largest 7 --count 1 --from N`. Each seed was traced there, and passes there with the fix.

| Seeds | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| `kept` 3101002, 3101037 | A restored node never caught up | It lacked only one night's kept shares. In the first a dealer was dead, and in the second the night was crossing, so it needed a fold. The epoch closed first, and a closed epoch folds nothing. The simulator waited in that epoch, while a node goes on to the next | In a closed epoch, a member that has lost a disk may lack kept shares, and nothing else. The next epoch must give them, and the last one never closes | `a_member_that_is_restored_as_the_epoch_closes_gets_its_shares_in_the_next`, `a_member_that_gets_no_shares_in_an_open_epoch_is_caught` |
| `all` 3101018 and 1040, `readers` 3101009, `refills` 3101020 | A bank's book was refused, as its records had no room | That bank had filled its own cap as a liar, under the roster before and with the same key. Its node blanks the flood once it has heard its peers | Its client tries again. Only a bank that has flooded may be refused so, or end at its cap. Any former liar could do the latter | `a_bank_that_has_flooded_its_own_cap_files_again_under_the_next_roster` |
| `all` 3101028 | A member lacked a record | The last fault held it back for over 30 s, in which nothing else was sent. The run counted as settled as the fault ended, with the record in flight | The 30 s of quiet count from the last fault too | `records_that_the_last_fault_held_back_arrive_before_the_last_checks` |
| `disks` 5200027 at `f4ca0643`, without `--handover` | A member had a reader's values | The values that are searched for were multiples of one secret. One member's share had that secret's lowest digit, which happens one time in 65,521 | They rest on two secrets | None. `a_readers_values_on_a_members_disk_are_caught` still holds |
| `kept` 5600022 at `174a9845`, without `--handover` | A member held more than its disk | The simulator cut the disk to one night's needs, while a liar's records already took their cap of it. A real node offers what its records leave | Beside such a liar the archive counts apart, as it does beside earlier nights | None but that seed |

- **Options that lost.** A switch could wait until every member has its kept shares, but then one dead member would stop it. A closed epoch could go on folding, but its lasting state is signed and names each base.
