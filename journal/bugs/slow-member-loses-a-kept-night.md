# One slow bank and one dead one made a kept night unreadable

- **Found by** a model that reviewed the design, and shown by a tester (a model) on real processes.
- **How it showed.** A bank was paused from before a night until after a new key, and another then died. The night never crossed. The simulator excused this: it forgot such nights, and let their members stay behind.
- **Cause.** Only plain shares crossed an epoch. The dealings from which a late member gets its own were erased after two minutes.
- **Fix.** They [stay until the night has crossed](../former-bases.md). The wait is gone. The simulator now wants every member caught up, and gives a night up only if a lost disk comes on top of t faults. Release 5 closes its own epoch, so that one switch is as before.
- **Tests.** `test_a_kept_night_outlasts_a_new_key_with_one_bank_slow_and_one_dead`, `a_night_crosses_with_a_member_that_slept_until_after_the_switch`, `a_cheats_victim_gets_its_shares_two_switches_later_and_nobody_is_convicted`.

## Still open for the switch from release 5

Release 6 has no say in when release 5 closes its epoch, or in what it hands over. That lasting state has each base's lot, and nothing of its dealings. With one of three holders dead, two plain shares are left, and nothing tells a liar's from a true one.

That does not show that no design can avoid it, so it stays a known issue. Neither of these was tried.

| Option | Why not |
| --- | --- |
| Fail the probe while a night lacks a holder | One dead or lying member would block the upgrade until the kept nights end. A night that is kept after the last probe would still be exposed |
| Have the new ledger agree on the old dealings, from the members' old stores | It needs new rules, and release 5's ledger and shelves as frozen types, for one switch |
