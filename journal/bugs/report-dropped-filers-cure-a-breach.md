# A program that stopped netting the filers cured a breach

- **Found by** a model acting as tester, on real processes.
- **How it showed.** One night netted the banks and a filer. The next had the same books, under that program less `+ sum(held, filer)`. The cell and its group were `cured`.
- **Cause.** A plain net meant the same with the filers' sum, without it, and with it twice. So the two nights had the same terms.
- **Fix.** A sum knows whether the filers are in it. Alerts of different jobs are compared only if each nets every book that it takes, once. A filer's report likewise has positions only then.
- **Test.** `a_breach_is_not_cured_by_a_program_that_nets_the_filers_otherwise`.
