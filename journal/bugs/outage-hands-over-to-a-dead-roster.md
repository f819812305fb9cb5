# After an outage, the banks handed over to a roster without a quorum

- **Found by** a tester (a model), on real processes.
- **How it showed.** An open night held an approved change up. Three members and the newcomer went down, and two members came back. The night ended, and the new roster took over with two of its four.
- **Cause.** Each node had said long before that the new roster ran. The night's last vote was ordered before they could take that back.
- **Fix.** A node says so only once a quorum has approved and no session is in the way, and only from what it has seen since its start.
- **Cost.** One more trip through the log after a night that held the change up. To wait also for a quorum to be near cost a trip each time, and under constant kills a change took about three times as long.
- **Test.** `test_no_word_from_before_an_outage_hands_over_to_a_roster_without_a_quorum`.
