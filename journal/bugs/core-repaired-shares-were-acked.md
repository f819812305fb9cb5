# A cheat's victim acked its repaired shares, so the cheat went free, and the victim later halted

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A liar filed a minute before the others, with a bad Δ or a forged dispersal for one bank. Nobody convicted it. If the victim then lost its disk, it exited at every start, and blamed its own processor.
- **Cause.** The victim holds its complaint until t other books have passed its check. Meanwhile it was repaired, and acked whatever it held. An ack rules out a complaint, and a Δ that fails after an ack passes for the machine's own fault. The repaired input also counted as one that had passed the check, which defeated the guard against a faulty check.
- **Fix.** Restored shares are marked on disk. They are never acked, and do not count as checked. Nor does any dealing of the accused's.
- **Test.** `a_cheat_that_files_long_before_the_others_is_convicted_and_halts_nobody`.
- **Tried and dropped.** Acking a repaired Δ that matches the header cannot work, as it lacks the blinding. ([That was wrong](core-cheats-victim-stalled-after-lost-disks.md), but such a Δ is still not acked.)
- **Cost.** A slow party that was repaired leaves its dispersed Δ with the others until the session ends. A victim that restarts between its repair and its complaint does not complain.
