# Restarts put off a late night

**Found by** a model, in a run of the history check. A tester showed it on 0.6.0.

**How it showed.** With one bank dead, a node that restarted every 100 s kept a late night from ever being sealed.

**Cause.** The five minutes were only in memory.

**Fix.** The node saves how long it has waited, at least every two seconds. A saved time of day would have been simpler, but then a wrong clock, or an outage of all nodes, would end the wait that is meant for the banks which the outage held up.

**Test.** `a_late_night_waits_five_minutes_for_a_dead_member_also_across_a_restart`. It had asserted that the wait begins anew, and now has three restarts.

**Cost.** One small write a second while a late night waits.
