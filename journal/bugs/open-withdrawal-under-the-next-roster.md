# A withdrawal that runs again under the next roster ends a later approval

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `roster withdraw --revision 1` ran again after the change, and ended the approval of the following one, with exit 0.
- **Cause.** That decision goes with its roster, so revisions start again, and the request names no roster.
- **Fix.** None yet. To keep the revision would make every later approval need a higher one. The request should name its roster.
- **Tests.** `test_a_withdrawal_that_runs_again_ends_no_later_rosters_approval` is expected to fail.
