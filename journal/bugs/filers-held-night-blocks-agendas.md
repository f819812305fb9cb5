# A member that held another night signed no agenda

**Found by** a model acting as a tester of this round's fixes. One member was set to `hold` a night of other filers. A `filer submit` without `--session` then exited 3 at that member's
listener, and at every listener once another member was down. The agenda itself had brought this in.

**Cause.** A member lists a session whose register it lacks, and leaves it out if it has the register and that lacks the key. So honest members differed for good, and each signed only its own list.

**Fix.** Each member also signs the whole list of unsealed sessions with filers, which depends on the ledger alone. A carrier falls back on that after four seconds. It hides no night, and the filer drops those that lack its prefix.

**Not taken.** Only the whole list: a newcomer would always take a late night that lacks its key. Signing any list that includes one's own: the member that holds would still refuse the others' shorter one.

**Test.** `a_member_that_holds_a_night_of_other_filers_still_signs_agendas`.

**Cost.** Four seconds, where the fallback is needed. A filer may learn the names and cut-offs of nights that lack its key. If such a night fits its prefix and is due, it must still name its own.
