# `--until-agreed` never ended

**Found by** a model acting as a tester, on real processes.

**How it showed.** A bank had moved to `alerts`. When the others went back to `cells`, it approved and filed there too.

**Cause.** The order honoured its earlier terms for as long as it stood.

**Fix.** The ledger notes each order whose terms have been in force and were replaced. Such an order keeps to nothing else.

**Test.** `test_until_agreed_ends_once_the_new_terms_have_had_their_quorum`.
