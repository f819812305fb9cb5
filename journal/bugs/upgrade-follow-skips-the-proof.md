# `roster follow` at a late upgrader skipped the upgrade's proof, and the bank never got a result again

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A bank was away while the others upgraded and changed the roster. It upgraded, reached nobody, and ran `roster follow`. It then voted and filed, but awaited the old roster's results for ever, and listed no new one.
- **Cause.** Its own roster was the upgrade, not yet certified. The command gave it the term after that, so it never learnt which result was the old roster's last.
- **Fix.** While its upgrade is not certified, a node takes only the term that follows the roster which it upgraded, by the same rule as from a peer, and refuses any other. The command picks that term. So it also follows a change that it missed under the earlier release.
- **Test.** `a_late_upgrader_that_reaches_nobody_follows_the_upgrade_before_any_later_change`.
- **Cost.** The upgrade takes one `roster follow` of its own.
