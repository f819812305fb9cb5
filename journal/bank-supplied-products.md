# Banks supply their own products

## The problem

The first working compiler sent every non-linear operation through Beaver multiplication. `Plan::cost` then showed 61
million preprocessed items for the full night at level `cells`, although that level compares nothing in secret. They
all went on x², p² and abs(p), each of which depends on one bank's input alone.

## The two ways

A bank already proves claims of the form a·b = c about its dealing, for its bounds. So it can deal those values too,
and add their claims to the same proof. The compiler does this for anything that depends only on one bank's input and
the job. The plain way is the baseline, 5ce5924, and 7570733 switched.

For 100 banks, 200,000 cells and 2,000 groups, from
`RAYON_NUM_THREADS=1 cargo run --release -p tidewater-program --example costs` on a loaded AMD EPYC:

| Level | Way | Values dealt | Preprocessed items | Values opened | Layers | Prover | Machine |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `alerts` | Beaver | 214,179 | 96.6 M | 46.1 M | 17 | 14 ms | 2.5 s |
| | Supplied | 257,407 | 55.6 M | 30.1 M | 10 | 17 ms | 2.3 s |
| `groups` | Beaver | 214,179 | 147.2 M | 71.3 M | 17 | 11 ms | 3.4 s |
| | Supplied | 261,453 | 55.8 M | 30.1 M | 10 | 17 ms | 1.9 s |
| `cells` | Beaver | 214,179 | 61.0 M | 36.4 M | 9 | 8 ms | 1.4 s |
| | Supplied | 458,219 | 0 | 0.46 M | 2 | 63 ms | 1.0 s |

The machine's time is one party's own arithmetic, without the openings. The example's peak memory fell from 1,090 MB
to 450 MB, since no array over all banks and all cells is ever held.

The price is a dealing twice as long at level `cells`. It is paid before the cut-off, and a dealt value costs less
than the square and the opening that it replaces.

## Proving an absolute value

This was in a field. The ring uses [three squares](claims-in-a-ring.md#not-negative-three-squares).

a = abs(p) means a² = p² and a ≥ 0. The hard part is a ≥ 0.

| Way | Values per group | Dealt at level `cells` | Claims |
| --- | --- | --- | --- |
| All 54 binary digits | 54 | 523,612 | 323,824 |
| Take out the greatest square three times, then 9 digits | 15 | 458,219 | 252,704 |
| Three squares, by Legendre's theorem; not built | 6 | | |

What is left after the greatest square has half the digits. Each root needs a proof that it is small, or a liar could
pick one whose square wraps to a negative number. A test forges exactly that. Those proofs are the random combinations
again, and they add 10,880 values whatever the number of groups. Three exact squares would save about 3% more, and
would need a randomised search for primes on secret data.

The first version chose how many roots to take from the array's length, to save a few values on small nights. The
test that a plan does not grow with the catalogue caught it: 76 operations for 200 groups and 103 for 2,000. The
choice now follows the range, and the length matters only where the roots' squares would not fit the field.

## What is left

At the levels `alerts` and `groups`, over 97% of the remaining preprocessing is the secret alert on each cell. That depends
on all the banks, so no one bank can supply it.

## End to end, with and without faults

The baseline uses plain Beaver triples and squares. It and 650c94c ran `lab night --generate 200000 --banks 16 --disclose cells`
alternately, three times each, on an idle 32-core machine. The later commit has other changes too, which took a third off a
plain circuit in the same series. Cells give medians.

| Scenario | Design | Total | After cut-off | Sent per node | CPU per node |
| --- | --- | --- | --- | --- | --- |
| `wan` | Beaver | 36.2 s | 14.0 s | 727 MiB | 18.0 s |
| `wan` | Supplied | 10.4 s | 3.8 s | 91 MiB | 2.7 s |
| `wan-crashed` | Beaver | 52.6 s | 15.3 s | 1,016 MiB | 20.6 s |
| `wan-crashed` | Supplied | 15.2 s | 4.2 s | 110 MiB | 2.5 s |
