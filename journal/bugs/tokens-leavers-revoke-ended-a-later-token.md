# A leaver's `token revoke --revision 1` ended revision 2

**Found by** a model acting as tester, on real processes.

**How it showed.** An old job ran again at a bank that had left, and erased the newer token.

**Cause.** Only the engine compared the revisions, and a leaver's takes no command.

**Fix.** The node compares them itself before it erases a token, whether or not it has left.

**Test.** `test_a_leavers_revoke_ends_no_later_token`.
