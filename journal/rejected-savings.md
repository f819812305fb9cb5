# Savings that we left alone

A review by a model accounted for every byte of the default night, at 100 banks and 200,000 cells, and costed these. The figures are calculated. Its
calculator was within 4% of nine measured runs, and gave 932 MB for a night that measured 950. None of these was built.

Even with a free circuit for the alerts, a night would send 500 MB, for inputs, random bits and the groups. So nothing robust halves it. We built the
[window gate](window-gate.md), which the same calculator put at 757 MB.

## The night

| Idea | MB, alone | Why we left it |
| --- | --- | --- |
| Pack 8 secrets into each polynomial | 509, or 433 with windows | An opening then needs 81 prompt honest banks, not 67. If 20 die after the stock is made, it must be made again after the cut-off: over 25 s in place of 6. That is the case that the product is for. Every gate and mask would be new, too |
| Pack only the signs, and unpack before the cut-off | About 810 | A second dealing, reduction, check and audit, for 13% |
| Kings deal their products and do not publish them | 810 at best | Tables and powers rely on public products, and would need a second stage. It adds two trips, and a verified dealing by each king |
| One product for the sum of a test's top powers | 18 less, with windows | The check would need claims with several terms |
| Masks as sums of t+1 dealers' small values | No gain | The sum's digits still need bits |
| The same, extracted with small coefficients | 124 operations for 160, at best | Its error is about 7 bits, and four digits have 4 to spare |
| A rough test first, and an exact one only near the limit | | How many cells are near is not in the output, so it must not show |
| One tree for both ends, products of terms, or Legendre symbols | At most 12% of an alert | One to five more layers |
| Check products by the agreement of all n parties | 50 less, and 2 s of CPU | One absent bank turns it off, so both checks would stay |
| Fewer trips through the log for a lot | At most 1.4 s | The check's weights need an agreed root. Answering for two roots under one mask leaks |
| Less parity on bulk | 1.5% less | A lost frame then costs a packet of 16 KiB |
| More seeded shares | None | A random sharing already costs 0.985 elements |

## The yardstick, which sends 2,885 MB

| Idea | MB | Why we left it |
| --- | --- | --- |
| One mask for each wire | 2,742 | Bundles have most of that: 1.125 openings a product |
| A product's pad as the mask of its result | An eighth less | It leaks. The pad is tied to the public a·b + r, and the openings then give d·y + e·x |
| Kings deal their products | 2,455 | As above |
| Two layers in one opening | 3,416, in 45 hops for 85 | About 17 s after the cut-off, and no less in all. It is cheap only as the yardstick's layers share an operand. Others take five times the products |
| Kings open during the evaluation | Half of its bytes and hops | One liar forces a restart, and an audit would show inputs |
| Going on before a row is confirmed | | A share that is computed from a wrong value gives the liars one more share of the mask |

## Under 2.5 s after the cut-off

That is seven hops of 0.33 s. A night takes eleven: three for the seal, seven for the layers and one for the certificate. It needs all three of these,
which would give about 2.4 s. The first two would give 2.8. Each loosens a rule that keeps a mask or a verdict unique.

| Change | Hops saved | Its price |
| --- | --- | --- |
| Start once a quorum has named the same set of books, without the log | 2 | That word must be durable and final. A clock that goes back could not withdraw it, and a conviction could no longer remove a book |
| Deliver on decoding, and certify afterwards | 1 | Whoever sends the last step must first promise never to abandon. A session that stalls there is then stuck |
| Send the first step early, whole and encrypted, and its keys at the seal | 1 | 61 MB more, and as much again after each late correction |

Evaluating before the seal would give 1.6 s. But one correction in the last second burns the stock, and a liar can file one every night.
