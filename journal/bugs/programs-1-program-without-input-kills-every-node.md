# A program without an input killed every node, at every start

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Three banks approved `output present: integer = sum(counted)`. All four nodes aborted when the session opened, and again at each restart.
- **Cause.** The plan had a section with no column, and a dealing cannot be made of that. Nothing refused it.
- **Fix.** `admit`, which checks every job before a new use, refuses a plan with an empty section. It asks the plan and not the source, because a program with only a private output deals its pad, and runs. The ledger needs no rule, as every quorum has an honest bank that ran `admit`.
- **Tests.** `each_bank_deals_something`, and `a_job_that_no_file_could_give_is_refused` on a node.
- **Cost.** None.
