# A stale card could bring a retired key back

- **Found by** a model acting as tester, from reading.
- **How it showed.** After a rotation, another member could approve a roster with the bank's old card.
- **Cause.** An approval looked only at the roster in service.
- **Fix.** A node refuses to approve a key that an earlier change replaced. It still follows a change that a quorum has signed.
- **Test.** `test_no_roster_brings_a_retired_key_back`.
