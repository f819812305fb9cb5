# A charter whose dealings were gone kept a member from the next

- **Found by** a model acting as tester, from reading. A test of the founding then showed it.
- **How it showed.** A member heard of a rehearsal's charter, and its holders lost their disks or withheld the dealings. The others made a second charter. That member never took it until it restarted, so it was not ready for the change of roster.
- **Cause.** It fetched the dealings of only the first valid charter that it saw.
- **Fix.** It fetches those of each, and takes the first that is whole. Each needs a quorum's signatures, so liars cannot make more.
- **Tests.** `a_charter_whose_dealings_are_gone_keeps_no_latecomer_from_the_next`.
