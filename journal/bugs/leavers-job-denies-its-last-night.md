# A leaver's daily job exited 4 while its last result was still to come

- **Found by** a model acting as tester, on real processes.
- **How it showed.** It said that there was no order, although the book had counted.
- **Cause.** Without an order, the node looked for today's night only among the results that it had.
- **Fix.** A leaver that may lack a result asks for `--session`. A member also looks among the ledger's names, as it does on a holiday. No test shows that second part.
- **Test.** `test_a_leaver_that_lacks_its_last_result_denies_no_night`.
