# A review could hang the node for good

- **Found by** the history check, on real processes.
- **How it showed.** In one of about twenty recorded runs, a node stopped answering and saving while its bank reviewed a publication. Its links stayed up.
- **Cause.** The review's wait read the node's view again inside a predicate that ran under the view's read lock. A writer that came between the two reads blocked both, and then every other reader. The fix that waits for a review's own vote brought this in, so 0.4.0 does not have it. The cause was found by reading, as no later run hung.
- **Fix.** `Hub::view_when` gives its predicate a copy and holds no lock, so no predicate can do this.
- **Tests.** `a_waiter_holds_no_lock_while_it_judges_a_value`.
