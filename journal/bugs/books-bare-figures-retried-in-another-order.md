# A keyed retry filed bare figures under other members, or other terms

**Found by** a model acting as a tester of this round's fixes, on real processes. These were two finds.

**How it showed.** A bank posted bare `figures` over `peer`. A member was replaced, the job sent them again with its key, and the amounts were certified for other banks. In the second find a request broke off, the catalogue changed, and its retry landed in other cells.

**Cause.** A retry was held only against the proposal's digest, which does not name the members. And a key that had never reached the engine kept its first time, but not its first terms.

**Fix.** The order of figures is the proposal and, if an input goes by member, the members' names. Both the engine and the server keep it with a key.

At first the server kept that in memory, so a restart between two tries forgot a key's order, and its time too. Both are now on disk before the body is read.

**Test.** `bare_figures_by_member_are_not_filed_again_for_other_members`, `a_book_is_filed_under_no_other_terms_and_its_job_can_file_again` and `a_request_that_broke_off_keeps_its_time_and_its_order_across_a_restart`.

**Costs and misses.** Two more commits of the archive for each book with a key. A first try that never reached the node, or whose disk is lost, leaves no order to compare with.
