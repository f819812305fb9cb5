# A bank that could only be dialled never heard of an upgrade or a change of roster that it missed

**Found by** a model acting as a tester, on real processes. It stayed `joining`, and said that its running peers were down.

**Cause.** The notice could only be pulled, at the addresses that the node dials. Its peers called it under the new roster, which it refused.

**Fix.** The port remembers who has called for an unknown roster, and puts half of its questions to one of those, on the flow that the call has opened. A notice carries its own proof, so the address needs no trust.

**Test.** `test_a_bank_that_can_only_be_dialled_hears_of_what_it_missed`.

**Cost.** A stranger that keeps calling can double the time until a node hears.
