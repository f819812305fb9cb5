# A forgotten part stayed if its annex came in a copy

- **Found by** the simulator, on new seeds: `seeds readers --handover --largest 7 --from 3101029` at `20107d1e`.
- **How it showed.** A quorum forgot a night's annex just as members saved their readers' parts. Three of them kept the part until the result was discarded. It is padded to its reader, and no request reached it.
- **Cause.** Parts that the annex does not name were erased only where a member gathers the annex itself. These had taken it from another bank's copy.
- **Fix.** Both ways save an annex through one function. A member also erases such parts when its ledger first lists the annex, since a copy can come before its own attempt ends. That runs at each start too.
- **Tests.** `a_forgotten_part_goes_although_the_annex_comes_in_a_copy`.
