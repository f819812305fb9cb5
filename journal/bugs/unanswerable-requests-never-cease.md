# Requests for terms that nobody has never ceased

- **Found by** the simulator, on new seeds.
- **How it showed.** After a change of roster, one honest party and two peers exchanged messages for ever, in `seeds restores --handover --largest 7 --from 910028` of version 0.4.0. A trace of that version showed requests for junk proposals.
- **Cause.** The party sought the terms of all its bank's approvals at once, and the ledger had many that named nothing, as a liar's do. A peer hands back the requests that it has no room for, and they come again at once. A simulated peer has room for 256, and a real one for 4,096.
- **Fix.** A node seeks at most 48 at a time. The terms of open sessions are sought apart from those.
- **Tests.** `a_bank_with_many_approvals_whose_terms_nobody_has_falls_quiet`. The seed itself no longer shows it.
