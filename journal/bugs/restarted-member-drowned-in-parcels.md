# A restarted member drowned in parcels that it had asked for too often

**Found by** a model, with a benchmark of one party among 255 made-up peers. In a night among 256, a restarted member had taken 80 s to catch up, and then had no receipt for nearly three minutes.

**How it showed.** With half a core, the party fetched 1.8 GB where it lacked about 0.2, and after 90 s it was further behind than at its start.

**Cause.** It asked for a missing parcel again after half a second, from as many peers as it had asked so far. With thousands missing, the first answers still waited for its own link or processor. Each doubling made them later.

**Fix.** The wait grows by a second for each MB that is missing. See [the figures](../log-slow-members.md#a-restart).

**Tests.** `a_party_that_lacks_many_parcels_does_not_ask_again_for_those_that_are_on_their_way`. Without the fix it fetches them 4.9 times.

**Cost.** A silent peer holds up one parcel for at most 80 ms more at each try. A member that lacks megabytes, and has asked silent peers for them, waits some seconds more.
