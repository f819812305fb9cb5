# The retry of a `schedule set` undid a later `clear`

> Outdated by [decisions](../decisions.md).

- **Found by** a model acting as a tester, by reading. Another noted that the list of subjects grew for ever.
- **How it showed.** A `set` is answered `unavailable`, and its client tries again. A `clear` that came between two tries was confirmed, and the order was back.
- **Cause.** Each try took a new place in the order of arrival.
- **Fix.** A try keeps the place of the first, by the age that both clients send. That age is rough, so requests with the same body do not overrule each other. The retry of an approval likewise takes no later `cancel` back. The node keeps the last 1,024 subjects, and refuses a request that is older than one which it has forgotten.
- **Later.** The places are in memory, so [a restart lost them](retry-undoes-a-clear-across-a-restart.md).
- **Tests.** `the_retry_of_an_order_undoes_no_later_clear`, `a_retry_gives_way_to_a_later_request_but_not_to_its_own_first_try`, `old_subjects_are_forgotten_and_still_overrule_what_came_before`.
- **Cost.** None.
