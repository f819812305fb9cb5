# A change of members voided a quorum's cancellation, and its extension

- **Found by** a tester (a model), on real processes.
- **How it showed.** Three of four banks cancelled, or extended, a night that waited for the next roster. That had five members. The night opened and took books, or sealed at its old cut-off.
- **Cause.** Such votes were counted when the night opened, against the new roster's quorum.
- **Fix.** The old ledger counts them, from the choice of its successor on. It ends a cancelled night, and leaves an agreed cut-off in the lasting state. Release 5 does neither, but the switch from that changes no member.
- **Tests.** `test_a_new_member_voids_no_cancellation_and_no_extension`.
