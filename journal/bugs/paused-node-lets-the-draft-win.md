# After a pause of the node, a draft beat the correction that was sent seconds later

**Found by** a model acting as a tester, on real processes.

**How it showed.** The node was stopped by a signal. A draft was sent, and two seconds later its correction. When the node went on, the draft often counted, and both commands sometimes exited 0.

**Cause.** A request was dated when the node read its head. After a pause all that waited were read within milliseconds, in an order that was chance.

**Fix.** The node notices a gap of over a second in its own API's thread. It answers `unavailable` to each change that it reads in the next second. The clients try again with their true age.
A key that came in that time is dated as a span, from the start of the pause. A retry with an age narrows it. Without one, the book replaces none that may have come after it.

**Wrong guesses.** To date such a key by either end of the span lets one of the two books win wrongly. The kernel's time of arrival does not exist for the folder's socket, or for a client that waits for TLS.

**Tests.** `test_a_draft_does_not_beat_its_correction_after_a_pause` and `test_of_two_undated_books_that_waited_through_a_pause_neither_replaces_the_other`.

**Cost.** A client that does not retry sees 503 for a second after a pause. Requests within a pause of under a second still count as sent at once.
