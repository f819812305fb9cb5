# Clients gave up on a node that had been paused

**Found by** a test that failed under load, and by a model acting as a tester, on real processes.

**How it showed.** A node in a test stalled for over a second, and the Rust `Client` returned its 503. After a pause of 38 s, the command and Python failed at the moment when the node was back.

**Cause.** A paused node asks for each change again. `Client` never repeated anything. The command and Python did so for 30 s from their first try, which the pause had used up.

**Fix.** `Client` repeats that one refusal, with the request's age. All three count their 30 s from the first refusal. A timeout still ends them.

**Tests.** `only_the_refusal_of_a_paused_node_is_repeated_and_with_its_age` and `test_what_waited_through_a_long_pause_is_sent_again`.

**Cost.** A node that never runs for a second between stalls still takes no change, as it cannot date any. Its clients fail loudly.
