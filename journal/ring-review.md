# A review of the protocol over a ring

> **Since then.** Nobody raises the rulebook's `REVISION` any more, as it [hashes the recorded ledgers](upgrade-path.md). The
> [window gate](window-gate.md) and [filers](filers.md) came after this review.

A model made this review by reading code that it had not written. It is no audit and no proof. It followed the change from
the field 2^127−1 to shares modulo powers of 65521. At each step it asked whether t parties can learn more than the outputs,
cause a wrong result, or get an honest party convicted. The arguments that came of it are in `docs/internals/security.md`.

## The fault that it found

A member that did no work for a session, having voted to abandon it or been set to hold it, stopped advancing its state for
that session but went on answering from it. If the others then began a new attempt, it gave the old attempt's shares under
the new one's name.

The simulator showed that honest member accused of wrong shares. It was thus one liar more than t, which is outside what
the decoder promises. No wrong opening was reproduced. The engine now drops that state while it is idle. Test:
`a_member_that_holds_a_session_gives_no_shares_of_the_attempt_before`.

## What held

These attacks were thought through against the code, not run.

| Part | Attack | Why it fails |
| --- | --- | --- |
| Ring | A bias from reducing random words | Large words are drawn again |
| | An error that is a multiple of p, to slip through a check | Dividing by its power of p gives the same check in a field |
| | A challenge x for which V(x) is a zero divisor | x is never a row modulo p |
| | An overflow in the vector kernels | The largest lane that is divided is about 1.3·10^9, and the limit is 2^31 |
| Dealing | Cancelling a narrow column's error in a wide column's top digit | Each column has its own weights |
| | A sharing of zero that is not zero | Its check polynomials have no constant term |
| | Choosing figures after the proof's challenges | Each section is fixed before the next challenge is hashed |
| | Copying an honest one-time key, so that a complaint opens it | The dealer proves that it knows its key |
| | Comparing two drafts of a dealing | They share no pad |
| Opening | Learning more by asking for rows, digests and the whole batch | The opened values and t shares determine them all |
| | Splitting honest parties between parallel hops | Every route needs 2t+1 senders that agree |
| Stock | t kings combining their masked answers | Their zeros are t-wise independent |
| | A king that claims a wrong product, or "corrects" an honest party | The check does not rest on the king |
| | Two checks under one mask | Parties answer only for the root that the log names |
| | Biasing digits by giving up a slice | The king's view is independent of the signs |
| | Burning a lot that is in use, or framing a party by a false confession | Only lots on no tape burn, and a seed must give the header |
| Gates | Opening more digits than the mask has | The share is cut to the mask's digits first |
| | Using an item twice, by a restart, a new attempt or a step prepared before the seal | The ledger fixes each item's place, and the step waits for exactly its inputs |
| | An estimate that is too far off for its remainder to correct | The errors add up to about 1.1, and the correction allows 1¼ |
| Claims | A claim that holds modulo p^j but not in the integers | It is checked in enough digits for both sides' proven ranges |
| | Free high digits in a witness | A claim is checked in every digit of what it pins down |
| Verdicts | A result and an abandonment for one place | No honest party is in both quorums |
| Handover | Two rosters serving at once, or a pad that serves under both | The transfer follows every sealed session's verdict, and pads bind the roster |
| Log | A forged vote in a parcel, or a coin that differs between parties | An honest pledger had the parcel from its author, and BLS signatures are unique |

## Privacy tests, and the leaks planted to test them

A leak that needs a zero digit is too rare to see with 65521, and common with 13. The tests over that prime had gaps. The rank
test read only the lowest digit. Nothing covered the dealt zeros, most kinds of stock, or the joint distribution of two
openings. `dealing/privacy.rs`, `reduction/tests/privacy.rs` and `program/tests/programs/privacy.rs` now do.

These leaks were planted one at a time. Each makes a test fail, and each was taken out again.

| Where | Leak |
| --- | --- |
| Dealing | The blinding has only its lowest digit. Two columns share a pad. The zeros' check is not blinded. |
| Kings | All get the same zero. |
| The stock's check | The term that hides A lacks its lowest digit. So does H's pad. Two products share a pad. A matrix has no sacrificed rows. |
| A candidate's test | Its factor is its mask. |
| Taking stock | An item is used twice in a turn. Two tasks share items. |
| Gates | Each of seven kinds of mask is zero: random values, powers, multiples, matrices, bare masks, decimal digits and squares. |
| | A random mask lacks its lowest digit. The decimal mask's U is 16 bits short. A private output's pad has only its lowest digit. |
| Proofs | The blinding values have only their lowest digit. All factors share one. |

Two of these 23 passed at first: the candidate's factor, and the proofs' short blinding values. Each got a test of its own.
So a leak of a kind that was not planted may well pass too. The tests look at single digits, at pairs, and at linear rank.

## Not examined

- The kernels for 2^61−1.
- The transport, TLS and the store.
- The log's progress. Only its safety was examined.
- Real processes. Everything ran in the simulator or in unit tests, and the simulator runs no tiny prime.

The rulebook rehearses a dealing and the cutting of a lot, but not a lot's answers, check or candidates. A release that changes
those must raise `REVISION` by hand.
