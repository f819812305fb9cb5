# What a consortium's age costs

## The problem

A soak of four banks on 0.5.0 showed that each night paid for all earlier ones, and that a lost disk took minutes to come back.
`tests/benchmarks/age.py` repeats it. A night of four banks leaves 20 records at each member, four of which `recover` opens.

| Cause | How it showed |
| --- | --- |
| The node copied and sorted all of the bank's records several times on each pass over them | 24% of the samples at 2,500 nights |
| A record was found by hashing the names of all | 64% of the samples during `recover` |
| A comparison listed four nights at once, and fetched 16 pieces | 189 s for 1,030 nights at a round trip of 400 ms, of which the node computed for 25 |
| Results came 32 to a round trip, among any number of members | 32 round trips for 1,000 nights, by calculation |
| `recover` made two requests, a commit and a line of the audit log for each record, one after another | 75 s for 1,030 nights |
| After each result, the engine looked at all records of nights without one. After each discard it looked at all results. Each status copied all names, and each sweep of proposals all digests | By reading |
| A discard leaves a smaller entry in each page of the index, and frees no page | 1,001 discards took a folder from 101 to 99 MiB |

## The design

- **A listing covers several nights, and a request for pieces covers a run** that the peer has listed side by side. An empty disk lacks all of a listing, so that is one request.
  An answer is no longer than one piece could be, and as many are awaited as before, so a liar parks no more memory. A liar can name the same pieces in endless ways, so each
  batch draws on the budget for dear answers. The rule for having caught up is unchanged.
- **A peer has one second for a small piece**, and no longer three, before another is asked. In the simulator a liar that was asked first kept a starting bank from its night.
  That was so before too, but a liar is now asked for more at once.
- **All peers together are asked for 32 MiB at once**, and not each for 2. A second test failed because a starting bank fetched a liar's flood from an honest peer, two pieces to a round trip.
  The first guess was another claim, and asking every peer for the last few pieces changed nothing. A liar's flood, up to its cap, is still fetched before a new disk has caught up.
- **`recover` fetches 16 records at once, and hands over up to 512 of a kind in one request**, which is one commit.
- **The order comes before the old nights, and not before all.** A job that waits for its order goes on at once, and would save a report without positions. So the open nights and
  the last 32 of each order go first. A job that waits for an older night than that can still get ahead of its records, by seconds.
- **A night looks only at what has changed.** A discard has that result and the next looked at again, and all only if something has lacked room.
- **The archive's index is packed once an eighth of it has gone**, while no session is open or approved. The engine waits meanwhile, and that has not been timed on a large index.

## Options

| Option | Verdict |
| --- | --- |
| Wider windows, with the same requests | Not built. Each request may be answered with a megabyte, so a liar could park a gigabyte. And 128 listings at once let it keep 65,000 wanted pieces, which each turn looks at |
| Requests that carry lists of pieces | Not built. A peer may have 4,096 requests waiting, so their size must be fixed |
| A tree of digests over the nights | Not built. It would save a start one round trip for each 512 nights, and a restore nothing |
| The order before all else | Not built, for the reason above |
| Packing at every commit that has freed enough | Not built. The roster's own disk shrinks in the middle of a night, and would be rewritten several times in it |

## Figures

Four nodes on one overloaded machine, with their folders in memory, after 1,000 nights. Each figure is of one run. Trust the processor times more than the others.

| | 0.5.0 | Now |
| --- | --- | --- |
| From an empty disk until caught up, at a round trip of 400 ms | 189 s, with 25 s of CPU | 24 s, with 5.2 s of CPU |
| Then `recover`, still fetching one record at a time | 75 s, with 45 s of CPU | 21 s, with 4.5 s of CPU |
| CPU of a start until caught up, and in the 8 s after | 1.5 and 1.8 s | 1.0 and 0.9 s |

| Older consortia | 0.5.0, in the first soak | Now |
| --- | --- | --- |
| CPU for one more night, after 3,750 against after 250 | 291 against 141 ms | 192 against 182 ms, run side by side |
| After 3,830 nights, at 400 ms: until caught up; then `recover`, with an unoptimised command | Not run; unfinished after 400 s | 62 s; 45 s |
| CPU of a start after 3,750 nights, against after 250 | 2.9 against 0.4 s | 2.9 against 0.5 s |
| The archive after all banks have discarded all nights | 98% | 24%, of 330 nights |

The changes were measured only together. The goals were 15 s and 5 s after 1,000 nights.

Later, 4ce10f9b ran once on an idle machine of 32 cores, with an optimised build and all these changes. After 1,040 nights, at 400 ms, an empty disk had caught up in 17.2 s, which misses its goal, and `recover` took 2.9 s.
A start took 1.9 s, and a newcomer 9.0 s from the first step of the change.

On `e26f6385`, two consortia of 250 and about 1,700 nights ran 40 more side by side, on a real disk and an overloaded machine. A night took 495 against 561 ms of a node's CPU, and a start 1.4 against 3.5 s.
The older one may still have had six interrupted nights open. If that gap of 13% grows in step with the nights, 3,750 would miss the limit of 20%. That age was not reached in that run.

A later run of `tests/benchmarks/age.py --nights 250 3750` on 3eed1abe reached it. One more night took 442 ms of CPU after 290 nights and 500 ms after 3,790, which is 1.13 times. It is one run, and the machine's load differed between the two samples.
At that age a start took 4.7 s of CPU, catching up from an empty disk 47 s, `recover` 32 s and a newcomer 31 s.

## Slow hosts

`slow_hosts.rs` in the simulator's tests times a night of four banks beside one faulty member, on links of up to 400 ms. These are the means of four seeds, in virtual seconds, with a cut-off that comes
before the stock is sure to be made.

| That member | Until the others' receipts | From the seal to the result |
| --- | --- | --- |
| Is dead | 7.8 | 4.8 |
| Sends 2 kB a second | 9.6 | 4.1 |
| Sends only every 2 s, like one with a slow disk | 7.6 | 5.0 |
| Is killed every 8 s | 6.5 | 3.9 |
| Is killed every 3.5 s | 10.5 | 7.6, and 11.2 at worst |

So a member that is killed every few seconds, or has a very thin link, still costs more than a dead one. [A later entry](slow-members.md) has the causes, and mends a part.

## What still grows

- **A start** checks every page of the index, reads the head of every record, and then looks over every result once. That finds damage while peers still have good copies. The keys and
  heads also stay in memory. Ending either needs an index that is read on demand, and another way to find damage. It is known issue 167, and [the last section](#what-a-start-reads) has the details.
- **A newcomer** must hold every bank's records, so it fetches them all. Peers together may make a node check 4,096 pieces a second. Among 100 banks that is eight nights.
- The ledger has every name that was ever used, and a result is looked up by its name in a list.
- A bank that keeps no positions, or that has recovered some which no report has read, still looks at all its records after each discard.

## What a start reads

We started a copy of one of four nodes after 785 nights, alone, with an optimised build. Its archive had 106 MiB on the disk, in an index and 4,100 packs.

| Who reads | What | Why it stays |
| --- | --- | --- |
| redb, when it opens | Every page of the index, from the device | It trusts its pages afterwards. Without this check, damage would give a wrong value or a panic |
| `read_places` | Every page again, for the keys | Every lookup, and every question whether a key is absent, is answered from that map |
| `Packs::open` | Every pack, five to a night | It finishes erasures that a crash has interrupted, and those are of secrets |
| `Store::load` of the records | 15,834 heads, 20 to a night, each in a transaction of its own | The node claims to peers that it holds these pieces, and counts them towards each bank's cap |
| `Chain::load` and the listing | A certificate and a line for each night | The chain of verdicts ends at the first one that is missing |

That came to 338 MB in 71,000 reads before the API listened, of which 87 MB were from the device. The counts are measured, and their division among the rows is by reading the code.

| Option | Verdict |
| --- | --- |
| Check the index in the background | Not built. The node would vote and answer from pages that nobody has checked |
| Save a summary of the heads, and read only those that are newer | Not built. It removes one pass of three, and a summary that outlives a damaged piece says that the node holds what it does not |
| An index for each span of nights, opened on demand | This would end the growth. It changes the archive's layout, its migrations and the records' comparison, so it is work for another release |
