# Of two changes of holidays at once, one was lost

- **Found by** a model acting as a tester of 0.2.0, on real processes.
- **How it showed.** Both succeeded, and the order had only one.
- **Cause.** Each read the order and wrote it back whole. By reading, one could also undo a new timetable or catalogue that was set meanwhile.
- **Fix.** The request says which holidays it had read. The node applies only the difference, to the order as it then stands, while no other order is being set.
- **What failed.** Once requests took effect in their order of arrival, the earlier of two such changes was refused as overruled. They now pass each other, and still overrule a whole order that came before them.
- **Test.** `test_two_changes_of_holidays_at_once_are_both_kept`.
- **Cost.** A new optional field, `holidays_before`.
