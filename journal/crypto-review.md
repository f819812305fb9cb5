# A review of the cryptographic code

> **Since then.** Most of the findings that were not fixed then have been. Nodes link only if their [rules agree](upgrade-path.md), sampling
> is exactly uniform, and private outputs are unpadded at delivery. Local clients use a Unix socket, the parts of a document are
> [bounded](charging-peers.md), and tickets start at 56 random bits. [The security model](../docs/internals/security.md#what-is-not-promised) lists those that
> stand. The fields and pairwise masks that it speaks of are gone.

A model made this review by reading code that it had not written. It is no audit. It read the
code against `docs/internals/security.md`, and asked at each step what the argument assumes and which line checks it.

## Findings that were fixed

Each has a test that failed without the fix.

### 1. One liar could split the log (critical)

A block names its parents by author and round, with a *hint* (a digest) where a fork makes that ambiguous. `Dag::resolve`
checked that the hinted block was present, but not that it was by that author. So a liar could name one block as its
parent by everyone, and every quorum argument of the commit rule failed for its blocks.

- As an anchor with that thin history, it made one honest view skip a slot that another had taken. From there the
  ledgers differ, and so may the contributors and the use of stock.
- It could also make rounds alone: 20 such blocks took an honest party's graph from round 5 to round 25.

The random graphs and the twins missed it, because they build blocks from parents of distinct authors. `resolve` now
compares the author. Tests: `an_anchor_cannot_pass_one_parent_off_as_a_quorum_to_split_the_order` and
`a_liar_cannot_make_rounds_alone`.

### 2. A bank's sum could wrap round the narrow field (high; not the clearing job)

The compiler narrowed a sum of a `gross` input to ±2G because the bank proves that, and chose the field from the narrowed
range. But the proof sees the sum modulo p. 4,096 entries of about 2^50 add up to 2p, and a random half of them to about p,
so all 128 combinations looked small too. With G = 1.4·10^17 that book was counted, though its total is 0 in the field and
33 times its bound in the integers. The field must now hold the sum of the proven entries. The clearing job already ran
in the wide field. Test: `small_entries_whose_sum_would_wrap_round_the_field_are_caught`.

A tighter rule is possible, since the attack needs G near p/√N. It would need its own proof, for a rare saving.

### 3. A party with another release reused stock (medium; needs an operator's mistake)

Each party compiled the proposal itself, and nothing compared the result or the size of a step. With half the step size,
an honest party opened other values under the same triples, and was accused of wrong shares. t liars and that one share
make t+1, so they would learn differences of secrets. A dealer that was upgraded in mid-night could also have dealt other
values under the same pads. The terms now hold a digest of the plan and the step size, and a party that differs sits out.
Tests: `a_party_whose_release_would_use_the_stock_otherwise_opens_nothing`, and
`what_is_opened_changes_only_with_the_fingerprint` to keep the digest honest.

## Findings that were not fixed

All but the last two are now in `docs/internals/security.md`. They come from reading, and none was reproduced.

| Severity | Finding |
| --- | --- |
| Medium | Nothing compares the ledger's own rules and sizes between releases. A party with others has another ledger, and could answer an audit from the wrong slice. |
| Low | The page understated a stolen key: the log alone gives seeded shares, dealt randomness and output pads. |
| Low | Streams are within 1/p of uniform for each element, like comparison masks. Over 2^30 elements of the narrow field that bounds the distance only by about 2^-31. |
| Low | A repaired share cannot serve an exposure. Several disk losses beside a cheating dealer can stall its victim. |
| Low | An old result's private outputs are unpadded by the running release, which might choose another field. |
| Low | redb commits in one phase under a non-cryptographic checksum. After a crash, a damaged newest commit opens as the one before. |
| Low | Clients do not authenticate the API's port, and retired keys can sign another history. |
| Low | Each liar that is asked for a proposal or an outcome can make the asker hold up to 256 MiB of parts. |
| Low | Tickets start at a random 32-bit number, so an answer to an earlier incarnation could match a new request. |

## What held

- **Dealing.** The key, the pads and the blinding bind the roster, the context, the dealer and the seeded set. No
  restart, backup, correction or new attempt that was traced puts two values under one pad.
- **Challenges.** Each is hashed after all that it tests, in dealings, input proofs and the check of a slice.
- **What leaves a node.** Every `Request` and `Topic` was traced to its guard. Secrets and audit shares go only to the king
  of a burnt slice, repairs only to their party, and exposures only for an upheld, sealed input.
- **Thresholds** hold for every n, not only 3t+1.
- **Founding.** A rushing dealer cannot choose the key although only the sum is checked, as it cannot remove honest pads.
- **Libraries**, from their sources. rustls 0.23 requires a client key by default, and verifies the handshake under the raw key
  that the roster check saw. blstrs checks no subgroup in its `unchecked` parsers; the code checks the combined signature and
  every commitment itself. A bad point can spoil only a combination, and the fallback then checks each share.
- No panic on a peer's bytes was found in the log, the ledger, the engine or the parity layer.

## Not covered

- The AVX-512 kernels, the parity layer's field arithmetic, congestion control and scheduling.
- The log's progress argument beyond a reading, and the cost of floods.
- The file readers, the command line, the Python client, the status page and the lab, except for error texts, approval and `verify`.
- quinn and the dalek crates were judged from their known interfaces, not from their sources.
- Side channels, and any change to the engine between commits `22b491d` and `729a5e3`.

## A second review, of the changes from `729a5e3` to `5084e08`

Another model read these changes, again without having written them. It found no flaw in privacy or safety.

### Fixed

**A silent peer cost a laggard 6 s for each result** (medium; older than these changes). Reading missed it. A recorded run
(`--banks 7 --nights 40 --overlap 2 --cells 200 --seed 3 --faults kills,pauses,outages,disks,lies`) was stopped at 270 s
with a wiped node still fetching results, one every 6.0 s. Each search for a proposal or an outcome began at the next peer,
and waited 3 s for it. That peer was a liar. A year of results would have taken 36 minutes for each such peer, with the node
counting among the t throughout. A search now begins at the last source. The run then finished clean in 88 s, and
`a_silent_peer_delays_the_refetching_of_results_only_once` went from 65 s to 7.7 s of virtual time. A source that answers
just within 3 s still keeps its place.

**Nothing pinned which bundle hides which operand** (a gap in the tests). The program that keeps the plan's fingerprint honest
had no bundles. With the groups drawn in reverse, the 42 other tests of programs passed. Two such releases would have had one
fingerprint, and put one mask on different secrets. `which_bundle_hides_what_changes_only_with_the_fingerprint` fails.

**The history checker asked nothing of a replaced draft that counts.** It was right to allow one. It now requires a receipt
for whichever book counts, once a bank on its first disk reads `late`.

**Two expectations dropped in `787eae8` were wrong, and had no replacement.**

- The repair that the test met was the cheat's own, as its engine does not know the input forged in its name. The test now
  forbids a repair for any honest party.
- Among four, the bad dispersal hit only the input, so no new attempt was due. That liar picks its victim when it is asked for
  a Δ, and in a lot nobody else needs one. My first guess, that the victim was always seeded, was wrong. Among seven it can
  forge behind the tape, in 1 of the 16 seeds tried, and exactly one new attempt follows. Both cases are tested.

### What held, by reading

| Change | Why |
| --- | --- |
| Bundles | Each operand is opened once for each group, and each product has its own r and its own claim in the check. The groups are in the fingerprint, and the draws follow from it and the step size. Bundles in hand are saved with the wires. Decoding bounds a pattern to 16 pairs and 32 masks. The audit's guard is unchanged. |
| Reused key exchanges | Only the Diffie-Hellman value is kept, within one slice. Edge keys still hash the stage, the set and the product. |
| Floating-point kernels | Limbs have at most 22 bits and sums at most 128 terms, so every double is an integer below 2^53. None is subnormal, and nothing branches on a share in the source. Timing was not measured. |
| Streams, stripes and `encode_for` | The generator's code did not change. Striped reads use the same offsets and weights, and hashed segments end on the code's stripes. |
| Forkers | The commit rule did not change. A stalled round always pardons those who complete its quorum. |
| Dispersals and complaints | The rule for completion did not change. A fragment fetched early is read only against the logged root. Adjourned complaints are heard after 4 s. |
| Shared blame | It takes t+1 kings, and an honest king blames only on a wrong length or an answer that it has recomputed. |
| Skipped rescans | Every change is followed by a full review, and so is every start or restore. |
| The parity layer | Indices are checked before use. A link holds about 4 MiB of waiting packets at most. |

One low finding stands. A block's unary lags are read bit by bit and may be padded with zeros. The digest is over the decoded
block, so padding forges no fork, and the peer's quota bounds the work.

## A third review, of asking ahead (`8fc9903` to `388f5b4`)

A third model read these changes without having written them. It found no flaw in privacy, safety or progress, and no cost that a
peer can grow without bound. Only the asking moved: every guard on an answer still reads the answerer's own ledger.

| Question | Why not, by reading |
| --- | --- |
| Can a member answer two versions of a check, or one whose ρ is not fixed? | The request names no product. The member takes its digest from the ledger and waits without one, and `Round::is_valid` refuses such a round again. A check's openings are served only once its lot has closed. |
| Can a restarted dealer serve the Δ of a draft that the log never names? | The request is resolved to the logged dealing. A draft is used only if its digest is that dealing's, and otherwise the Δ is dealt again from the logged nonce. A dealer gets one header in a lot, ever. |
| Can an answer be consumed too early? | Asking ahead renews a want and takes nothing from it. Only the code that has the digest drains it. A want that lapses is asked again under a new ticket. |
| Can a liar make a party hold unbounded data? | Each want takes one answer from each peer, of at most a length that the ledger fixes, and the lots in flight are bounded. |
| Can an ack mislead a king? | An honest ack follows the sync of the shares. A false one costs what a false "ready" did: a try that is left out of the next. |
| Can the cold window underflow or starve? | `lot_room` is called only below the target, which is at most the ceiling whenever the ceiling binds. The need of t+1 parties still overrides it. |
| Can the shorter grace decide anything? | It only times a vote. A lot still closes with t+1 ready slices. |

The reading did not find the lost product of seed 20115 ([simulator](simulator.md)), in code beside these changes. A campaign did.

One low finding stands, from reading, and is in `docs/internals/security.md`. A peer's lag counts from the first answer to a request, so a liar
that answers early makes honest peers look slow in the status. Steps were already asked for ahead; checks now are too.

**The changed tests are as strict.** The ration of approvals is now checked at every moment instead of one. The store's test gained a
case. The lab's limit on a stall is the same: only its own wait for liars that never file got shorter.

**The `parity` fuzz target no longer built**, as the checks in `.ci/run` do not compile `fuzz/`. So the code that holds packets back had
never been fuzzed. Once it built, it failed on its own bound: a rebuilt packet may reach into the padding of its last word, and words had
grown from 32 to 64 bytes. With the bound at 64, three minutes of each target found nothing: 4,232 runs of `engine`, 54,261 of `ledger`,
18,867 of `log`, 473,913 of `parity` and 480,876 of `language`. That is shallow for `engine`, whose inputs reached only 33 bytes.

**Random seeds do reach bundles**, through products beside squares: 37 of the first 200 below in `liars`, and 41 in `all`. They never draw
powers. So a throwaway program forced powers into every night of some seeds, warm and among 4 or 5 parties. 704 of its 800 made bundles.

| Campaign at `388f5b4` | Cases | Failed |
| --- | --- | --- |
| `seeds liars --from 100000`, release build | 3,300 | 0 |
| `seeds all --from 100000`, release build | 3,150 | 0 |
| `writes`, release build | 913 | 0 |
| The first 200 of each mix again, with overflow checks | 400 | 0 |
| 400 of each mix from 200,000, with powers forced and overflow checks | 800 | 0 |
