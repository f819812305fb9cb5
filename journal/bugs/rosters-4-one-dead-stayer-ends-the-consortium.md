# One dead member ended the consortium for good, if few members stayed

- **Found by** a model acting as a tester, on real processes, with one node killed.
- **How it showed.** Three of four members were replaced at once, and the fourth died before the handover. The old roster had stopped, and the new one never learnt that it might start.
- **Cause.** Newcomers have no link to members that leave, so only those that stay carry the succession. One was enough for an approval.
- **Fix.** `roster change` and `roster approve` refuse a roster in which fewer than 2t+1 members stay, by name. Any quorum that signs then has an honest member that stays, with every result. t+1 would have carried the succession, but not the results. `roster follow` does not check this, as it takes a change that is a fact.
- **Test.** `no_roster_is_approved_that_one_fault_could_strand`. The tester's script now stops at its `roster change`.
- **Cost.** A larger change takes several steps. Of four members, one can be replaced at a time.
