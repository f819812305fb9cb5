# The figures of release 7

Marks: (m) is measured, and (c) is calculated.

## The questions

One machine cannot hold 100 nodes at these sizes, and its times say nothing of 100 real ones.

The first visit asks what could still change the code.

1. Do 1,000 filers of 1,000,000 cells get their receipts within five minutes, as 33 members die? That has never run among more than four.
2. With signing ahead, is a night behind gateways still within one and a half times of UDP? One of four earlier nights was not.
3. Why did a steep rush with 33 dead take 10.7 s after the cut-off? It does not show among 16.

The second takes the published figures on the release's code.
