# A withdrawal that ran again under the next roster ended a later approval

- **Found by** a tester (a model), on real processes.
- **How it showed.** `roster withdraw --revision 1` ran again after the change, and ended the approval of the following one, with exit 0. If there was none yet, it barred the first.
- **Cause.** That decision goes with its roster, so revisions start again, and the request named no roster.
- **Fix.** A withdrawal names the roster in service, and a node that has gone on refuses it. A job that gives a revision must give that fingerprint. A bare command reads it once, so its own retries are bound too.
- **Test.** `test_a_withdrawal_that_runs_again_ends_no_later_rosters_approval`.
- **What lost.** To keep the revision across rosters would make every later approval need a higher one. To name the successor or the release would still bar a first approval, and one release can be approved under two rosters.
