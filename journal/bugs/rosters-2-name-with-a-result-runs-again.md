# A name that had a result ran again, and the second result hid the first

- **Found by** a model acting as a tester, on real processes, with no fault.
- **How it showed.** After three of four founders had been replaced, the newer members ran `year-end` again. The last founder then served the new result under that name.
- **Cause.** Each roster's ledger started with no names. Only a member that held the old result refused.
- **Fix.** The old quorum now signs a `Bequest`: the transfer, and an 8-byte digest of each name that the roster used, with its fate. It has its own hash domain, so nobody can strip the names. Every engine gets the lineage's names before it is active. Old transfers verify as before. They list nothing, so members recall those names in the log from their results and endings, newest first, and the next transfer lists what t+1 recalled.
- **What went wrong on the way.** One case is open: a name from an earlier release that t or fewer present members know. One member could prove it with the verdict, but that holds the outcome's digest, from which a later member could guess a small result. `a_name_from_before_an_upgrade_is_barred_although_only_t_members_have_its_result` is expected to fail.
- **Test.** `a_name_stays_used_when_no_member_that_saw_it_is_left`, `names_from_before_an_upgrade_stay_used_too`, `members_recall_the_results_that_no_transfer_lists`.
- **Cost.** A new signed format, so a filer or an auditor needs this release to follow a later change. A succession grows by 10 bytes a session, and a roster runs at most 40,000.
