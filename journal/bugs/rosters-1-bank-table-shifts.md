# After a member was replaced, a table over `bank` gave each bank another bank's row

- **Found by** a model acting as a tester, on real processes. It needs no fault.
- **How it showed.** An order had `param limit[bank]`. One member was replaced, the nodes approved the next night by themselves, and the certified result held two banks to the wrong limits.
- **Cause.** The reader turns names into positions, and the job kept only the values. Only a roster of another size was noticed.
- **Fix.** A job with a map or parameter over `bank` or `peer` lists the members in `axes.bank`, and `admit` refuses it for any others. A new field would have changed every old certificate's digest. Terms are compared by the banks' names, and those of an ended session are shown with the roster that ran it.
- **Old jobs** have no such list. They get one when they are read, if the lineage goes back to the founding and its names never changed. Doing that on reading, and not in the upgrade, also covers the jobs of old results, on which orders fall back and which cannot be edited.
- **Tests.** `a_table_over_the_members_names_them`, `a_table_over_the_members_outlasts_a_new_key_and_not_a_new_member`, `an_order_does_not_approve_a_table_that_was_given_for_other_members` and `an_old_table_gets_the_members_names_only_if_there_were_never_others`.
- **Cost.** Such a job's digest has changed. After a change of members its nights wait until the banks give the table again, and the order's status says so.
