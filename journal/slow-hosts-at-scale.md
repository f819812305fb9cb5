# Slow hosts at scale

Marks: (m) is measured, and (c) is calculated.

## The questions

One machine cannot give each of many nodes four cores of its own, so it cannot show how a node that has half of its time fares against the others.

A quarter of the size, 25 banks on 25 machines, answers these.

1. With the lab's imitated WAN mended, what does 0.6.1 still do beside stalled hosts? How much of what we saw was the lab's?
2. Where does a stalled node spend its time, and what do the first changes gain?

Only 100 machines can answer the rest.

3. How long does the register's night take with five stalled hosts, under 0.6.1 and under release 8, on the same machines?
4. How long does it take if 33 others die at the cut-off?
5. Does a night among 256 members end?
