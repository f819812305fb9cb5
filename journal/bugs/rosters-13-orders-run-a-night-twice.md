# Standing orders ran one night twice across a change of roster

- **Found by** a model acting as a tester, on real processes, with one member down at a time.
- **How it showed.** A bank missed a night and a change. On its return it renewed its approval of that night, the newcomers' orders joined it, and honest banks then gave different results for one name.
- **Cause.** The renewal took the lack of a result to mean that the night had not run, and the newcomers could not know better.
- **Fix.** The transfer lists the used names, as for [rosters/2](rosters-2-name-with-a-result-runs-again.md). A carried approval of such a name is dropped, and orders pass over it.
- **Test.** `a_name_stays_used_when_no_member_that_saw_it_is_left`, `a_bank_that_still_fetches_an_earlier_rosters_results_approves_none_of_their_names`. The tester's script replaces two of four members, which is now refused. It passed on a build without that refusal.
- **Cost.** As there.
