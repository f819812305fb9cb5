# A shorter lead hid last night, and one member undid a regrouping

- **Found by** a model acting as a tester, in [an earlier fix](suffix-reads-as-a-time.md).
- **How it showed.** A regrouped night was open when the banks moved to other cut-offs and a shorter lead. The followed member proposed the old groups, and every follower approved them.
- **Cause.** A time that the timetable lacks counted if its session was due before the change. That was worked out with the new lead.
- **Fix.** It is worked out with the longest lead that any timetable can have, which is a day.
- **Not chosen.** Keeping the old lead in the new order fails after a `clear` or a lost disk.
- **Tests.** `one_member_cannot_undo_a_regrouping_that_opened_under_a_longer_lead`, `a_time_in_a_nights_name_is_the_timetables_or_that_of_an_earlier_one`.
- **Cost.** A side run that is named after its own timed cut-off passes for a night if that is within a day after the order got its cut-offs. Before, it had to be within the order's lead.
