# Pacing the stock, and a thin bank's book

## The problem

The default night's stock took 25 s, where its bytes need 7. A bank on 20 Mbit/s waited 287 s for a receipt that needs 57.

## Dealing by the link

A dealer stopped at 201 MB of shares without acks, its own book included, so its link idled for a round of acks. It now deals when
half a second is unsent, and the ledger opens up to 18 lots at once.

| Option | Verdict |
| --- | --- |
| Read the queues only | Not enough. They show a share only once it is asked for and its turn is saved, so a dealer also keeps its own count |
| Hold shares back in the engine, in place of a lane | Not built. A turn can take a second, and the link would run dry |
| All dealings before any answer | Best for the last lot, which has the longest way to go. But at 100 Mbit/s answers would wait 5 s behind each dealing, and kings would ask twice |
| Open the last lot of a round without putting it off | Tried, by halving the threshold. With 14 dealers absent it cost a further lot, so only a whole first round is exempt |

**It gained nothing by itself.** On 100 machines, together with the disk's own thread and two more layers, the night took 27.6 to 31.6 s, against 27.0 for
the release. We had expected 2 to 3 s. The logs showed why: most dealers were done after 6.5 s, and the link was not what the lots waited for.

| From the approval | Seconds | Waits for |
| --- | --- | --- |
| The first lot is sealed | 11.1 | The acks of the slowest machines, whose engines were busy without a break until 9.5 |
| The last is sealed | 14.6 to 16.7 | One to four dealings, each of which lacked one ack in 100 |
| From a seal to the close | 5.7 to 8 | The votes that hold the products. Lots closed 0.55 s apart, which is what one lot's products take on the link |
| From there to the grade | 2.5 | Two openings and a trip |

## Shortening a lot's chain

- **Four dealers in 100 are spare.** A lot is planned for 96, and sealed as soon as it has them. That deals 6% more and leaves the rest as it was.
  Those left out are not marked late, or each lot would be planned for four fewer than the last.
- **Products leave before the log names them.** A king that has lost its disk may then name others, so a draft that does not match accuses nobody,
  and is asked for again by its name.

- **Three kings in 100 are spare.** We first left this out, as the last king was within 0.1 s of the 97th. In the next batch of machines two or three were
  three times slower than the median, and a lot waited up to 2 s for them.
- **Dealers seed the 12 parties that are furthest behind with their own dealings.** A seeded party's ack holds nothing up. The ledger shows who is behind only
  from the second lot on. Seeding all 34 that way would give the same 66 receivers half as much again to check.

With the first two of these, and other changes to the transport and the gates, the night took 26.0 s on 100 machines, in one run. None was measured by itself,
and the last two had not run there when this was written. The same build took 122 s for 2,000,000 cells, and 70 s for the yardstick. The yardstick's 14 lots closed
1.3 s apart on average, so opening them all at once removed its tail and left its stock at 38.5 s.

| Not built | Why |
| --- | --- |
| Asking for the check before the products are named | A lying king could get answers for two roots under one mask, which leaks |
| Naming products by echoes, not through the log | It saves 0.6 s, for n³ messages and a durable echo |
| Acks by digest, before the log names a dealing | On full links the shares come after the name anyway |
| Dispersing at once when only a few acks are missing | A dispersal takes 3 s, so it would have gained under 0.7 s |
| No roll call where the link is lively | It saves 0.4 s, but a bank that dies as the session opens would cost a dispersal in every dealing |
| Checking others' shares before dealing | It would help the slowest machines, but if more than four then deal too late, the night needs a second round |

## A thin bank

We read these in the code and in the trace of a thin bank among 25.

| Waste | Cure |
| --- | --- |
| It took its uplink for a wide one at first, and posted a lot's dealing that never left | Its book counts as unsent |
| Openings of proofs and checks go ahead of the book: 7.8 MB beside a book of 19 | It serves none while the book needs over 3 s |
| The wait for acks ran while the shares were still in its own queue. A suspect's was only 0.25 s, although most liars ack | The wait starts when they have left |
| It then idled for half the time of a dispersal, which can be 13 s | At most 4 s |

It does not stay silent until its receipt. When all links are thin, that would idle them for a round of acks.

Among 100 banks with 33 faults, the eight thin banks' receipts then took 95 to 161 s, against 132 to 287, with the transport's changes. The quickest had
queued 159 MB for its book. The slowest, which is over 2 s away, got its shares out at only 7 Mbit/s. We suspect that it sends the whole book before it hears
how narrow its link is, and did not confirm that.

At 45 Mbit/s among 25 banks, dispersals, rebuilds and repeats came to 1.9 MB of the 384 that a bank's engine sent. What remains of such a night is its bytes.

## Waiting

We expected an idle engine to be dear, as a night of 300 s had cost 83 s of CPU. While 31 banks with full stock waited for one thin bank's book, an engine used
0.06% of a core, its log 0.2% and its network thread 1.2%. So we changed nothing in the engine.

## One wait and one ranking

`Lull` now serves kings, canvasses, stragglers, the chase for acks and the fetching of products. `Cx::ranked` serves seeding, kings, canvasses and pursuits. An opening keeps
its own of both: its wait is a deadline that follows from the links' rates, and its choice of senders shares a load among them.
