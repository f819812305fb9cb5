# After damage to an open night's terms, the node refused its bank's book

- **Found by** a tester (a model), on real processes, in a fix of this round that was never released.
- **How it showed.** The node said `caught-up`, and every `submit` exited 3 until a second restart.
- **Cause.** The engine had fetched the terms again, but the node reused its list of plans for as long as the sessions looked alike.
- **Fix.** It makes that list anew while an approved session lacks a plan in it.
- **Test.** `test_a_bank_files_for_an_open_night_whose_terms_were_damaged`.
- **Cost.** None.
