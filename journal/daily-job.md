# The daily job is one command

Since 0.6.1, [a night that no bank approved opens for waiting books](bugs/hidden-night-never-opened.md).

## The problem

With 0.3.0 a bank's script had to work out the night's name, retry on exit code 4 before the order's approval, give up on the same code after the cut-off, file again after a fallback,
and see for itself whether it was counted. In a trial a restored bank missed a night that way. After a fallback `submit` even said "missed the cut-off", 30 s before it:
the engine took a night that had opened on other terms for a closed one. That showed only if the others opened the night before this bank had moved, so its test opens the night by hand.

## Options

| Option | Why not |
| --- | --- |
| The node keeps the file, and files it again by itself | Both clients would be thinner. But the node would store raw exports, and a refusal under the new terms would reach nobody |
| Python runs the command | The package would need the binary, and frames a temporary file |
| The job keeps a journal of its steps | A restore of the node would make it wrong. Revisions already make each step safe to repeat |
| **The node names tonight's session, and each client asks where things stand** | Chosen |

The node decides all that could differ: the name, whether a book repeats another, which book counts, and the warnings. A client is a loop of about 100 lines, and one suite of tests runs both.

The folder keeps one random key. Without it, a node that is restored from before the book answers its repeat with `taken`.

## Not yet

`not-yet` is a code of its own, with exit code 3. It keeps HTTP's 404, since proxies and clients retry 503 by themselves within seconds, and this wait takes hours.
A name that no order stands for stays `not-found`, so that a slip fails at once. The first draft sent the whole book at each retry, five times a second, each with a line in the audit log. A client now asks for the session until that is approved.

## What a second tester found

| Story | Cause | Rule |
| --- | --- | --- |
| The followed bank is paused while the others fall back. Its job exits 4 just before its order joins, 10 times of 10 | Only a night with no approval at all was `not-yet` | So is one that has opened on other terms, if an order stands for it |
| Two nodes are paused across the cut-off of a night that waits for them, and their jobs exit 4 | Past the cut-off nothing was `not-yet` | It is for as long as the order would join. A paused node has not seen the others' approvals, so those cannot decide |
| After a lost disk the job exits 4, or replaces the saved report with one that has no warnings | The lost order was "no order", and the node's report was taken for the better | It waits for `recover`, and keeps the fuller report. It says how long it has waited, or past midnight it would file in the next night |
| A quorum cancels a night before it opens, and the last bank's job never ends | Votes end only a night that has opened | Past the cut-off, more than t cancellations end the wait |

## A night that no bank approved

If all nodes are down from a night's time of approval until its cut-off, it never opens. That is by design: past the cut-off an order only joins others, and a simulated test holds it to that. But the jobs said "try again shortly" for a week. The options were weighed by reading, and only the last was built.

| Option | Why not |
| --- | --- |
| Orders approve every missed night | A week's outage would open a week of nights that nobody meant to run, or that the banks have run under other names |
| A waiting job makes its order owe the night | One approval draws in every other order, so a token that may only submit could open any night of the week. The night would close on a quorum's books, just when the last banks are still coming back. And a session that reads the series stops waiting for an unapproved night at its cut-off |
| The job exits 4 | A node that was paused has not seen the others' approvals, as above. The job would also have to be started again after the banks' step |
| **The job waits on, and says what the node has seen and which step runs the night** | Chosen. A new cut-off gives every bank time, and no order can choose one that all would agree on |

A waiting command had printed only its first cause, and `submit` kept its first refusal, so a job from before the outage would never have shown the step. It now prints each new cause of `not-yet`.
The test is `test_a_night_that_no_bank_approved_in_time_is_named_with_the_step_that_runs_it`.
