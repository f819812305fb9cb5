# The status of a change forgot whom it waits for

- **Found by** a model, in a test on a loaded machine.
- **How it showed.** Just after a night, `waiting_for` lacked the absent member that a change of roster waited for.
- **Cause.** The absentees were unknown while any of the bank's records was on its way to a quorum.
- **Fix.** The engine reports the two apart.
- **Test.** `no_change_takes_away_the_holders_of_a_result_that_an_absent_member_lacks`, which fails without it only under load.
