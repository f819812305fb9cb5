# A reader's slow preview kept `schedule set` waiting

- **Found by** a model acting as a tester of this round's fixes, on real processes.
- **How it showed.** While a `read` token uploaded a large preview slowly, `schedule set` with a large catalogue got no answer.
- **Cause.** That command previews first, and all previews had one lane.
- **Fix.** Previews and terms of a token that may approve take the lane of approvals.
- **Test.** `test_a_readers_slow_preview_keeps_no_order_waiting`, on real processes.
- **Cost.** Such a token's preview can keep its own bank's approval waiting.
