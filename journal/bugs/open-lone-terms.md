# A lost disk loses terms that only its bank has approved

- **Found by** a tester (a model), on real processes.
- **How it showed.** After `recover` the approval stood, but no node had the terms.
- **Cause.** The ledger has only their digest.
- **Fix.** In part, so **it is open.** They get a record once they have had no other approver for 10 to 15 s. A record before `approve` exits would close that gap, but banks that approve together would each send their catalogue to all.
- **Test.** `test_terms_that_wait_for_other_banks_come_back_and_then_go`, and the expected failure of row 26.
