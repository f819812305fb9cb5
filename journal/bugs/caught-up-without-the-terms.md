# A restored node had caught up before it had a night's terms

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** With 9 MB of terms on thin links, each node said so after 4 s, and needed 40 s for them. After restores in turn nobody had them.
- **Cause.** Nothing counted a missing proposal as a lack.
- **Fix.** The lack `terms` stands for that of an open session, and of one that the bank and more than t others have approved.
- **Test.** `a_node_has_not_caught_up_until_it_has_the_terms_of_an_open_night`.
