# A filer gets no receipt from a member that has joined since, or once at most t of its night's members remain

**Fixed since** by [signed-seats](../signed-seats.md). It is what [the fix](filers-6-no-receipt-later.md) left of a find by a model acting as a tester. The book counts, and `submit` fails and says that it cannot know.

**Cause.** A member gets no result from before it joined, so its listener knows neither the register nor the seats. With at most t members that have the result, all of those may be liars, and nobody can sign on their word.

**Tried.** Vouchers lowered the need from a quorum of that night's members to t+1, and they can go no lower.

**Why not the certificate.** A verdict covers one digest of the whole outcome. A filer could check its seat against that only with every output, and filers get no result.

**What is left.** Have a quorum sign the root of a hash tree over the seats, with each result, and hand the seats to newcomers. One member could then prove any seat. That needs a new archive table, with its
fetching and expiry, and was not built.

**Test.** `a_filer_gets_its_receipt_when_only_one_of_its_nights_members_remains` and `a_filer_gets_its_receipt_through_a_member_that_has_joined_since`, which are expected to fail.
