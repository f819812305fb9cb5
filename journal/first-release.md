# Figures of the first release

This was the performance page at `2098ecb`. [Later runs](night.md) are set against it.

Every run below checked each honest node's result against cleartext, and was exact. Times are for the slowest
healthy bank. The standard WAN (`--scenario wan`) has one-way delays of 50 to 400 ms, 1% loss, 1,000 Mbit/s
per bank and 1,500-byte packets. A figure is from one run unless it says otherwise.

| Job | Command, after `tidewater lab` |
| --- | --- |
| Night | `night --generate 200000 --banks 100 --disclose cells --scenario wan --out OUT` |
| Yardstick | `circuit --banks 100 --multiplications 50000000 --layers 40 --scenario wan --out OUT` |

At level `cells` banks [supply and prove](bank-supplied-products.md) their own products, so the night needs no
stock. The default level, `groups`, needs 56 million squares and bits in the wide field.

## On 100 machines

Each bank had its own virtual machine of 4 cores. Their traffic passes through tunnels that use the same cores, and their speeds
differ by up to a factor of 2. The commit is `41bf67e`, with `--hosts` added to the commands. The night and the yardstick ran three times without
faults, and their cells give the median and the worst.

| Time | Measured | Must reach | Goal |
| --- | --- | --- | --- |
| Night, after the cut-off | 4.8 (4.8) s | 60 s | 30 s |
| Night, in total | 19.4 (19.5) s | 600 s | 150 s |
| Slowest receipt, with all banks filing at once | 12.8 (13.0) s | 30 s | 10 s, **missed** |
| Night with `wan-faulty`, after the cut-off | 9.7 s | 180 s | 60 s |
| The same, in total | 139 s | 1,200 s | 300 s |
| Night at level `groups`, after the cut-off | 30.5 s | | |
| The same, in total | 82 s | | |
| The same with `wan-faulty`: after the cut-off, and in total | 40.7 and 359 s | | |
| Yardstick, after the cut-off | 33.3 (33.4) s | 120 s | 45 s |
| Yardstick, in total | 63.7 (63.9) s, or 785,000 a second | 300 s | 100 s |
| Yardstick with `wan-crashed`, after the cut-off | 49.9 s | 240 s | 90 s |
| Yardstick with `wan-pauses`: a different bank pauses for 2 s in every layer | 35.0 s after the cut-off, which adds 5% | 10% | Nothing, **missed** |

| Per node, for the yardstick with its preprocessing | Measured | Must reach | Goal |
| --- | --- | --- | --- |
| Bytes sent per multiplication | 57.3 (57.6) | 120 | 60 |
| CPU per multiplication | 1.02 (1.02) µs | 3 µs | 1 µs, **missed** |
| Peak memory with a full stock | 924 (946) MiB | 4 GiB | 1 GiB |
| Growth of the bytes from 16 to 256 banks | 1.46× | 1.5× | None, **missed** |

Each of the yardstick's wires is an operand of two products, so it takes [bundles](../docs/reference/language.md#bundles). A program whose products share no operand, or
a cold session, sends about 84 bytes per multiplication. A night peaks at 1.4 GiB.

Most of the total with `wan-faulty` is the lab's wait before the cut-off: for four banks on links of 100 Mbit/s, and then for the liars. Pauses added
4 to 9% in runs of nearby commits. They add [about 30%](openings.md) with 25 or 34 banks, where an opening has one spare sender instead of three.

### Where the time goes

The floors are calculated: a hop waits 283 ms for the 67th sender, and a trip through the log takes about 1.4 s.

| Part | Measured | Latency floor | Bandwidth floor | The gap |
| --- | --- | --- | --- | --- |
| Night, until the last receipt | 12.8 s | 4 s | 4.3 s | Each bank computes 66 shares of 7 MB, and only then sends them, which takes about 7 s on these machines |
| Night, after the cut-off | 4.8 s | 3 s | Under 1 s | Reading 100 inputs and checking their proofs |
| Yardstick, until the stock is full | 30 s | 9 s | About 13 s | Probably the processors. The last lots also take their trips through the log with the network idle |
| Yardstick, after the cut-off | 33 s | 25 s | About 10 s | Most layers take 0.67 s against 0.57. Drawing bundles and saving wires add about 3 s |

A yardstick node used 51 s of CPU: 27 in the engine, 20 in the transport and 3 in the log.

### Against the number of banks

![Bytes and CPU per multiplication against the number of banks](cost.png)

Each point is the full yardstick with that many banks, on the same machines. The 256 banks shared 100 of them and saturated their processors.

| Banks | 4 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- |
| Total | 56 s | 57 s | 61 s | 182 s |
| Bytes per multiplication | 39.3 | 50.8 | 55.4 | 74.2 |
| CPU per multiplication | 0.68 µs | 0.68 µs | 0.88 µs | 2.36 µs |

### Against the volume

10 banks on 10 of those machines, without delay or loss, at `5084e08`. The nights are medians of three.

| Run | Total | CPU per multiplication | Peak memory | Peak disk |
| --- | --- | --- | --- | --- |
| 50 million in 40 layers, `--cold` | 38.0 s | 0.90 µs | 922 MiB | 610 MiB |
| 500 million in 400 layers, `--cold` | 378.5 s | 0.89 µs | 968 MiB | 3,211 MiB |
| 200,000 cells, level `cells` | 2.0 s | 0.46 µs | 261 MiB | 66 MiB |
| 2,000,000 cells | 16.1 s | 0.66 µs | 1,703 MiB | 640 MiB |

The time per multiplication does not grow. The large night's CPU does, and a profile puts that down to the kernel clearing fresh pages.
A cold session's window is fixed, but the fragments that let a laggard replay stay until the result is certified. They take
24/(t+1) bytes per multiplication: 6 with 10 banks, and 0.7 with 100.

## On one machine

All 100 nodes share a 32-core AMD EPYC virtual machine with AVX-512 IFMA, 125 GiB and one disk that writes about 530 MB/s.
It had other work, so read the times to about a factor of 1.5. The commit is `988dec2`.

| Run, on the standard WAN | Total | After cut-off | Peak memory | Peak disk |
| --- | --- | --- | --- | --- |
| Night, `--cold` | 97 s | 23 s | 1,189 MiB | 569 MiB |
| Yardstick, `--cold` | 424 s | 392 s | 805 MiB | 446 MiB |

### With liars

100 banks × 5,000 cells at `388f5b4`, on such a machine with no other work. Cells give the median of three runs and the worst.

| Scenario | Level | Total | After cut-off, median |
| --- | --- | --- | --- |
| `wan` | `cells` | 10.1 (10.2) s | 3.8 s |
| `wan-liars` | `cells` | 21.5 (22.2) s | 5.4 s |
| `wan` | `groups` | 27.8 (30.0) s | 9.4 s |
| `wan-liars` | `groups` | 65.9 (67.2) s | 10.9 s |

**33 mixed liars make a night 2.1 to 2.4 times as long, where the aim is twice.** Most of that comes before the cut-off.
[The journal](liars.md) has the causes. With 33 `take-turns` liars on the best links, a night at `groups` took 341 s and
caught them all, and the next took 29 s (`41bf67e`, on the busy machine).

## The baseline

The baseline is the first working commit, `5ce5924`. It and `388f5b4` were timed alternately on the standard WAN, on a dedicated 32-core
virtual machine whose host had other tenants. Each cell gives the baseline's figure and then the later one. Times are the median of three runs, with the worst.

| Run | Total | After cut-off | Sent per node | CPU per node |
| --- | --- | --- | --- | --- |
| 100 banks × 5,000 cells | 48.1 (48.5), 9.9 (10.4) s | 11.4 (11.5), 3.9 (3.9) s | 197, 32 MiB | 12.4, 1.4 s |
| 16 banks × 200,000 cells | 32.3 (34.2), 9.5 (9.5) s | 12.6 (13.3), 3.5 (3.5) s | 727, 90 MiB | 17.0, 2.2 s |
| 100 banks, 5 million in 40 layers | 76.6 (79.6), 50.1 (51.2) s | 36.7 (37.1), 28.8 (29.2) s | 428, 298 MiB | 18.8, 9.1 s |
| 16 banks, 25 million in 20 layers | 59.9 (61.5), 34.2 (34.4) s | 26.2 (27.8), 18.0 (18.1) s | 1,693, 1,259 MiB | 33.3, 18.1 s |

## Other systems

Ten equal layers of multiplications with their preprocessing, without delay, on the same 16 cores in turn. These are medians
of three runs, at commit `72ee1da`, where every product takes its own triple. CPU and bytes are per multiplication per party.

| System | Field | Guarantee | n = 16: per second, CPU, bytes | n = 31 |
| --- | --- | --- | --- | --- |
| Tidewater | 2^61−1 | Asynchronous, always finishes, durable | 967,000, 0.66 µs, 73 | 546,000, 0.68 µs, 79 |
| MP-SPDZ `sy-shamir` | 2^61−1 | Synchronous, aborts on any fault | 347,000, 2.1 µs, 117 | 99,000, 5.1 µs, 224 |
| Velox, narrowed by us (two runs at 16) | 2^61−1 | Asynchronous, one liar can abort it | 317,000, 2.9 µs, 124 | 144,000, 3.5 µs, 144 |
| Velox | Its quartic extension | The same | 68,000, 14 µs, 619 | 26,000, 19 µs, 725 |

This is Velox as of July 2026; later versions may be faster. [The journal](peers.md) has the method and every run.

## Reading a book

`tidewater check BOOK --catalogue CATALOGUE` takes 0.09 s for 200,000 rows and 1.3 s for 2,000,000, compiling included, or 0.19
and 2.6 s if the rows are shuffled. Python's `check` takes 0.03 and 0.5 s for a file, and 0.16 and 1.4 s for a frame of
decimals. Each is the best of five, on the busy machine above.
