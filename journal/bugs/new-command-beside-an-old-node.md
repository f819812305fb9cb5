# Beside an older node, `status` said "missing field needs_key"

A model acting as a tester left this as a lead, and a developer reproduced it on real nodes.

**How it showed.** The upgrade's first step has the new binary beside the running old node. Its `status`, `doctor` and `roster withdraw` failed with a parser's message, against the second release too.

**Cause.** The status has gained fields, and the client did not look at the version that every status names.

**Fix.** If an answer cannot be read and names another version, the error gives both, and says to use the node's own binary. The upgrade's steps say so too.
A default for the one field was not chosen: it would serve only one old release, and `doctor` would judge that node by today's rules.

**Test.** `the_status_of_another_release_is_called_so`, and by hand against nodes of the second and third releases.

**What is left.** The first release has no socket in its folder, so the new command says that such a node gives no answer.
