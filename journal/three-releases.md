# Release 7 beside release 6 and the first release

## The method

Two comparisons each ran on a machine of 32 cores (AMD EPYC) and 128 GiB that ran nothing else. Both sides were built with `cargo build --release --locked --bins`. They ran in turn, the older first, three times and without a warm-up.
The newer side wrote the books once, from a new seed, and both sides read those files.

```sh
tidewater lab generate small --seed 70418265 --banks 31 --cells 2000
tidewater lab generate long --seed 70418265 --banks 16 --cells 200000
tidewater lab generate register --seed 70418265 --banks 7 --cells 160000 --register-shaped 40000
tidewater lab night BOOKS --scenario wan --seed 70418265 --out OUT
```

The register's night adds `--cold`, and has no floor, since the older releases have none. The timed night adds `--timed`, which the first release lacks.
Each cell lists every run, in order. All 42 nights were exact, and none was repeated. Bytes and CPU are the mean node's, and memory and disk the largest node's.

## Against 0.5.0 (866a187b)

| Night | Commit | After the cut-off, s | In total, s | Slowest receipt, s | Sent, MB | CPU, s | Memory, MiB | Disk, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Small | 866a187b | 3.79; 4.04; 3.77 | 14.4; 14.7; 14.5 | 3.5; 3.5; 3.5 | 28; 28; 28 | 2.0; 2.0; 2.0 | 117; 117; 118 | 14; 14; 14 |
| Small | a10efed9 | 3.08; 3.10; 3.07 | 13.6; 14.0; 13.6 | 3.5; 3.5; 3.5 | 28; 28; 28 | 1.9; 2.1; 2.0 | 127; 128; 128 | 14; 14; 14 |
| Small, timed | 866a187b | 2.68; 2.69; 2.71 | 16.2; 16.3; 16.1 | 3.5; 3.5; 3.3 | 28; 28; 28 | 1.9; 2.0; 2.0 | 118; 117; 117 | 14; 14; 15 |
| Small, timed | a10efed9 | 1.91; 1.90; 1.92 | 15.6; 15.1; 15.1 | 3.5; 3.3; 3.2 | 28; 28; 28 | 2.0; 2.0; 2.0 | 130; 128; 127 | 14; 14; 14 |
| Long | 866a187b | 4.00; 4.03; 4.17 | 21.9; 21.5; 21.1 | 11.8; 9.6; 9.4 | 654; 654; 654 | 20.0; 17.9; 17.4 | 771; 767; 773 | 483; 501; 486 |
| Long | a10efed9 | 3.30; 3.69; 3.39 | 19.1; 21.4; 24.7 | 8.8; 10.8; 14.4 | 654; 654; 659 | 16.9; 17.8; 17.9 | 790; 787; 780 | 494; 497; 483 |
| Register | 866a187b | 27.01; 30.32; 32.54 | 35.0; 38.1; 41.4 | 5.7; 5.5; 6.9 | 2,369; 2,343; 2,474 | 50.1; 51.2; 51.5 | 1,719; 1,778; 1,684 | 2,085; 2,052; 2,221 |
| Register | a10efed9 | 19.87; 19.86; 20.27 | 26.7; 26.9; 27.3 | 4.9; 5.0; 5.0 | 869; 869; 869 | 19.1; 20.0; 20.6 | 915; 914; 894 | 737; 754; 754 |

By the medians, the time after the cut-off fell by 19% in the small night, 29% in the timed one, 16% in the long one and 34% in the register's. None of these ranges overlap.
The register's night sends 63% less, and takes 61% less CPU, 47% less memory and 64% less disk. The other nights send the same bytes as before, and their ranges of CPU overlap or nearly so.

### What got worse

We have traced none of these.

- Peak memory is 9% higher in the small nights, and 2% in the long one. Every new run is above every old one.
- One long night took 24.7 s in total, where the worst old one took 21.9. Its slowest receipt took 14.4 s. The medians are the same.
- The timed night's median CPU rose by 4%, with ranges that overlap.

## Against the first release (2098ecb)

| Night | Commit | After the cut-off, s | In total, s | Slowest receipt, s | Sent, MB | CPU, s | Memory, MiB | Disk, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Small | 2098ecb | 7.10; 7.21; 7.08 | 19.1; 18.8; 18.8 | 3.8; 4.1; 3.9 | 71; 71; 71 | 3.1; 2.6; 2.4 | 168; 166; 171 | 49; 46; 48 |
| Small | d6841383 | 3.38; 3.07; 3.42 | 14.3; 13.5; 14.1 | 3.6; 3.6; 3.8 | 28; 28; 28 | 2.5; 2.2; 2.4 | 127; 129; 129 | 15; 14; 14 |
| Long | 2098ecb | 41.67; 40.11; 41.40 | 136.3; 140.2; 139.5 | 17.5; 23.2; 20.6 | 3,839; 3,901; 3,900 | 90.7; 79.2; 76.7 | 1,028; 1,061; 1,034 | 2,374; 2,370; 2,378 |
| Long | d6841383 | 3.65; 3.62; 3.58 | 23.6; 22.3; 22.2 | 11.9; 12.9; 10.5 | 657; 655; 654 | 22.0; 21.7; 20.9 | 784; 777; 747 | 509; 483; 521 |
| Register | 2098ecb | 78.71; 79.62; 82.13 | 85.5; 86.6; 89.1 | 5.6; 5.8; 5.7 | 4,166; 4,166; 4,166 | 79.6; 77.6; 79.4 | 1,238; 1,216; 1,180 | 1,469; 1,453; 1,505 |
| Register | d6841383 | 18.34; 18.61; 18.52 | 28.1; 28.2; 27.8 | 7.1; 7.0; 6.6 | 867; 869; 867 | 25.4; 26.4; 24.4 | 961; 947; 927 | 752; 756; 730 |

By the medians, the long night has its result 11 times as soon after the cut-off, and 6.3 times as soon in total, with a sixth of the bytes. For the register's night those factors are 4.3 and 3.1, with a fifth of the bytes.
The register's slowest receipt is the one figure that got worse, from 5.7 to 7.0 s.

## What this does not show

- The two comparisons had different machines, and different commits of 0.6.0. In the one with the first release, 0.6.0 took 20 to 30% more CPU than in the other. That is probably the machine, but we did not separate the two. So compare within a table.
- The host withheld 2 to 15 s of CPU from each round of the comparison with 0.5.0, and 6 to 49 s from each round of the other.
- Commits after a10efed9 were not timed.
- These are first nights of one seed, without faults. All nodes share the cores, so the times of the long night and the register's say little about separate machines.
