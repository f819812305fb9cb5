# After a change of roster a bank got an old result after a newer one, or never

**Found by** the developers by reading (K7), and shown by two models acting as testers of 0.2.0.

**How it showed.** A bank missed a result and a change that replaced half the members. The one remaining holder was down for a minute, and the bank listed a newer result first.

**Cause.** A change needed only one member to stay, so a timer had to end the wait.

**Fix.** 2t+1 members must now stay in each change. While that many of an old roster remain, no timer ends the wait for its next result. If some have discarded that result and the rest may be dead, it is passed over in its place, so the order holds.

**Test.** `newer_results_wait_while_an_honest_member_may_have_an_older_one`. It used to assert that the wait ends.

**Costs and misses.** A bank that is away for several changes, until fewer than 2t+1 of its old peers remain, could still get an old result late or never. That was [fixed later](rosters-absentee-loses-results-in-steps.md). Newcomers may not hold results from before their time.

A tester of this fix made it wait without end: one stayer had come back with a new key and an empty folder, and the only other holder was dead. That is two faults among four, and
it looks exactly like one liar beside a slow holder, where going on would break the order. So the wait stays. By the code it ends when the holder returns, or once it is replaced.
