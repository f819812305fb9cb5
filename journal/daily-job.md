# The daily job is one command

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
