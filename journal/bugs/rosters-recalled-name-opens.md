# The ledger let a recalled name open

- **Found by** a model acting as a second reader, which saw that a test of this rule had gone. It was not shown on real processes.
- **How it showed.** With the test back, a quorum's approvals opened a name that t+1 members had recalled.
- **Cause.** When recalls moved to the names' tags, they left the ledger's set of used names. Each desk refused the name, but approvals that were already on their way still counted.
- **Fix.** The ledger refuses an approval of a name that was recalled before it opened.
- **Test.** `a_name_from_an_earlier_roster_is_taken_on_the_word_of_t_plus_one`, and for the desk `a_desk_refuses_a_recalled_or_listed_name_and_drops_its_earlier_approval`.
- **Cost.** One hash for each approval.
