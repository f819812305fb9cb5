# Restores in turn gave a pending roster two charters

> **Since then.** [The old ledger takes one rehearsed key](../coin-in-the-lasting-state.md), and no second founding follows.

**Found by** a model acting as a tester, on real processes.

**How it showed.** Three banks founded the next roster, and a night held the change up. Two of them lost their disks, one after the other. When the roster was approved again, it was
founded a second time. After the change, the bank with the first charter stayed `joining` for good. With one more lost disk the charters split two against two, and nobody served.
An upgrade did the same, if banks went back after the founding and restored their backups.

**Cause.** A founding is safe while at most t members have forgotten it. But a node caught up under the old roster, or the old release, without it, and then no longer counted among the t.

**Fix.** A founding counts only where no node can catch up without it.

- Before a change of roster it is a rehearsal. Its messages, log and charter are marked as such, and start no log. The roster is founded for service once its members hold the transfer.
- In an upgrade, a node shuts the old release out in the turn in which it signs or receives the charter. Before, that came some 20 rounds later.

**Tests.** `restores_in_turn_before_a_change_of_roster_shut_no_bank_out` and `no_bank_can_go_back_from_an_upgrade_whose_charter_it_has_signed`, on real nodes. In `crates/dkg`,
`members_that_hold_two_charters_of_rehearsals_serve_with_one_key` has the even split, and `nothing_of_a_rehearsal_counts_for_service` a liar that offers an old charter.

**Dropped on paper.**

- *Name the charter in the vote and the transfer.* Votes could split between two charters. And restores in turn between the choice and the switch could erase every copy of the named one, which would end the consortium.
- *Follow a charter that t+1 peers hold.* That does not settle an even split. A tie-break does not either, since a liar can show the lower charter late, and to some members only.

**Cost.** Nights wait for a founding after each change of roster. With 4 nodes and 100 ms each way, on a busy machine, a node was ready 6.5 to 7.8 s after its switch, where it had been 3.0 to 4.9 s. It was not measured among 100 banks, whose two logs together take 21 s to start.
So a [hostile network](open-founding-needs-a-timely-network.md) that holds a founding up can now do so after the old roster has ended. The time in which a bank can go back from an upgrade ends about 20 rounds sooner.
