# The next log's coin is in the lasting state

A founding has no coin, so no agreement in it ends under every schedule. It used to run twice for a change of roster: as a rehearsal, and again after the old log had ended, while nights waited. Now the old ledger takes one rehearsed key, and the new log starts from it.

| Option | Why it lost |
| --- | --- |
| The ledger checks the charter | It has only the successor's fingerprint, and 256 cards may not fit a vote. So t+1 members vouch for it |
| Each member vouches for one charter | Restores in turn [make several](bugs/rosters-two-charters.md), and the votes could split |
| The state names only the dealings' digests | Restores between the choice and the switch could erase every copy |
| Rehearse an upgrade too | The cards stay, so the present key will do. The coin signs the log's name, which hashes the roster |
| Give up waiting for the key after a while | A scheduler would wait that out |

**Without a key** the members found the roster as before. Release 5 leaves none. All honest members read one certified state, so they never mix the two ways.

**No coin is known early.** A rehearsal elects by a hash, and never uses its key. Each is dealt from fresh entropy. A key that crosses an upgrade signs another log's name.

**What the first draft got wrong.** These were found by reading it again.

| Mistake | Now |
| --- | --- |
| An ack named only its dealer. A rehearsal that over t members forget may fork, so a cheat's second dealing could get the acks of its first, and no share of it could be mended | An ack names the dealings |
| A member that stays counted a charter that it was only shown. Nights could then wait for a key whose dealings no honest member had | It waits for the dealings |
| From about 150 members the key alone was too long for a notice, so a node that missed a switch had to be staged again | The state's digest covers the dealings by theirs, and a notice leaves them out |

**Cost.** A change takes two more trips through the log before the choice, and no founding after it. The log starts only once the engine has the epoch's first state. The key takes 0.33 MB of that state among 100 members and 2.1 MB among 256, by calculation.
