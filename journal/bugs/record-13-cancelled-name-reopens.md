# A cancelled name opened again under the next roster, and got a result

- **Found by** a model acting as a tester, on real processes. It is also rosters/K8, and was a documented limit.
- **How it showed.** A night was cancelled, and the roster then grew or turned over until at most t members had seen that. The night opened again and was certified without a bank that held a receipt of that name.
- **Cause.** A cancellation left nothing signed, and the new ledger took it only on the word of t+1 of its own members.
- **Fix.** The transfer lists each ended name with how it ended, as for [rosters/2](rosters-2-name-with-a-result-runs-again.md). The history checker no longer excuses a node that accepts such a name, and its clients now try every name at every bank, newcomers included.
- **Test.** `a_name_stays_used_when_no_member_that_saw_it_is_left`, `every_promise_holds_across_a_handover_that_one_member_sleeps_through`.
- **Cost.** As there.
