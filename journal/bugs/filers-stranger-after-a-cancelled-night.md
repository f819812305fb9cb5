# A new or restored member told a filer to wait for a cancelled night

**Found by** a model acting as tester.

**How it showed.** A filer with no receipt for a cancelled night, and in no other register, was told "not yet" by a member that had joined or lost its disk since.

**Cause.** A listener answers only keys that it has seen in a register or a leaf. The ledger has no register, so a cancelled night's leaves have only the keys with a receipt, and nobody keeps its terms.

**Fix.** Once any night has ended unsealed, a member asks its peers for their filers' keys, at each start and each such ending. It takes those that t+1 name, so it needs that many members who know them.

| Other way | Why it lost |
| --- | --- |
| Tell strangers of cancelled nights | Anybody could probe names |
| Sign the ending over the whole register | A change of roster would wait for terms that too few may have |
| Keep the terms for good | They are large, and the nights of 0.4.0 have lost theirs |

A night that is cancelled between the choice of a roster and the switch has no signed ending at all. By reading, that gives no wrong answer: a roster is chosen only while no open night has a receipt, and listeners refuse its filers by the ledger's list of names.

**Test.** `a_newcomer_tells_a_filer_without_a_receipt_that_its_night_is_cancelled`, `test_a_member_that_lost_its_disk_tells_any_filer_of_a_cancelled_night`.

**Cost.** One new request. Its answer is empty between members that know the same keys. Each liar can make a member hold 131,072 keys until all have answered.
