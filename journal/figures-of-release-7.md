# The figures of release 7

Marks: (m) is measured, and (c) is calculated.

## The questions

One machine cannot hold 100 nodes at these sizes, and its times say nothing of 100 real ones.

The first visit asks what could still change the code.

1. Do 1,000 filers of 1,000,000 cells get their receipts within five minutes, as 33 members die? That has never run among more than four.
2. With signing ahead, is a night behind gateways still within one and a half times of UDP? One of four earlier nights was not.
3. Why did a steep rush with 33 dead take 10.7 s after the cut-off? It does not show among 16.

The second takes the published figures on the release's code.

## The first visit

The build was e26f6385, as released builds are made. Each of 100 banks had a virtual machine of four cores, on the standard WAN. Every run was exact.
Their hosts took away 4 to 53% of their processor time, and over 30% on 18 of them.

| Run (m) | After the cut-off, s | In all, s | Other figures |
| --- | --- | --- | --- |
| 200,000 cells, three timed nights | 2.68, 3.00, 2.70 | 30 to 32 | 938 to 954 MB |
| The same behind gateways | 3.05, 3.22, 2.90 | 31 to 34 | 948 to 986 MB |
| The same on UDP, eight nights with debug logs | 3.03 to 3.17, and once 7.21 | 31 to 50 | |
| 1,000 filers of 1,000,000 cells in 250,000 groups, in ten minutes, and 33 members die midway | 63 | 936 | Half had a receipt in 37 s, 99% in 71 s and all in 91 s |
| 3,600 filers in 16 s, with 33 members dead | 9.5 | | 59 receipts a second at the peak, and 99% in 120 s |

1. **The million cells** are well within five minutes. The slowest 1% took 11 s to find a listener, 37 to deal, 12 to upload and 18 more. A packet had 53 MB. A member sent 19.5 GB, and took at most 2.0 GiB of memory and 8.7 GiB of disk.
   A book cost a member 6 MB and 0.39 s, with the folds. Evaluation stood still for 20 s while stock was made for a screen.
2. **Gateways** cost 1.07 times UDP's worst night after the cut-off, and 1.05 times in all.
3. **The steep rush with 33 dead missed its 60 receipts a second.** It had reached 106 on other machines. With t dead, every book needs every live member's check, so the slowest machine sets the rate.
   Two live machines had about two of their four cores, and the busiest used 245 s of CPU where the idlest used 149. Over the whole queue the members folded about 33 books a second.
   After the cut-off, the seal took 1.8 s and the certificate 1.3. Three of the ten steps took 1.2 to 1.5 s, and the others under 0.5. So the 10.7 s were seven hops that each wait for the slowest machine, and no single fault.

The worst of the three short nights missed its 2.8 s, and the eight further nights were run to find out why. [The early seal](early-seal.md#clocks-that-differ) has the cause and the fix.
The night of 7.21 s waited for one bank, whose machine had lost 47% of its time, and whose engine was busy throughout. The other 99 had the result after 3.2 s.
