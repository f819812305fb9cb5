# A publication from earlier terms passed the staging

- **Found by** a model acting as tester, on real processes.
- **How it showed.** Version 0.4.0 laid it over the tables that banks gave with new terms. `upgrade stage` exited 0, and release 6 went on with a limit that a quorum had replaced.
- **Cause.** The staging asked where the review came from, and not whether the publication came after it.
- **Fix.** It asks for a fresh review unless the state shows that: the tables were reviewed by revision under these terms, or came with the publisher's own order, or a night was due before the publication.
- **Test.** `a_publication_over_copies_crosses_only_if_it_has_followed_a_night`.
- **Cost.** A sound series whose only publication came before its first night needs that review too.
