# An honest member hid a late night, so the book counted in the next one

**Found by** a model acting as a tester, with a member that had just come back and had only the next night's terms. Another showed it with a member that was set to `hold` the
late night. That a liar could do the same was known from reading.

**Cause.** A listener offered the nights that it could carry, and the filer took any offer for whole. A quorum vouched for each night in it, but nobody for what it lacked.

**Fix.** The filer chooses from an `Agenda`: a quorum's signature, for a fresh challenge, on all unsealed sessions that may take its books. Members make it from the ledger, and
leave a session out only if they have its register and that lacks the key. It replaces a confirmation for each offered night. If no listener offers the night that is due, the command exits 3.

**Not taken.** A listener could refuse its offer while it lacks a night. That leaves the liar, and a member that holds one night would carry for none.

**Tests.** `a_member_that_holds_a_late_night_does_not_hide_it`, `a_lone_liar_that_offers_only_the_next_night_sends_no_book_there` and `a_late_night_whose_register_lacks_a_filer_is_not_due_for_it`.

**Cost.** A new statement, request and route. Without a name, carriers are asked in turn and not at once.
