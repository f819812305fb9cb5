# One believed clock

Only the vote for a cut-off doubted a jump of the clock. Fifteen seconds of a wrong one erased every result under
`keep_results`, and three fixed tomorrow's terms. Each feature had read the host's clock for itself.

| Option | Why it lost or won |
| --- | --- |
| Give the engine's doubt to the two features | The next feature would read the raw clock again. |
| Take the median of the peers' clocks | Liars then move every cut-off within the honest spread, and a lone node has no time at all. |
| **One doubting clock for the process, and a lint against any other** | Chosen. The engine is handed the believed time, and the simulator gives each party the same doubt. |

The old doubt had one timer for all jumps, so two different errors of 20 s added up to a believed one. Each now starts anew.

## A clock that is wrong from the start

No doubt helps there, so what cannot be undone asks the peers too.

- A result goes only after it has been due for an hour of running time, with t+1 peers agreeing throughout.
- The reverse error loses results as well: one that is delivered in 1970 is due as soon as the clock is set. So a term begins
  when the clocks first agree.
- An order approves no session that most of its peers say is not yet due.

Skews are measured in a link's greeting, so after a believed jump they were stale, and would have confirmed the wrong clock.
Subtracting our own jumps from them is safe, but when all banks correct a shared time source each then disagrees with all
the others until it restarts. So a node that believes a jump closes its links, which costs one handshake each.
