# A rush of long books, and the cost of a check

Marks: (m) is measured, and (c) is calculated. Measurements are from one machine of 32 cores whose load stood between 50 and 350, in optimised builds without LTO. So counts and the least of several times mean more than seconds.

## The problem

[Encrypted books](encrypted-books.md) left three things open. No rush had run at a million cells. Healthy members folded 123 books a second, where 0.5.0's had folded 140. And nobody knew whether the rota of checks gained anything.

## A million cells in 250,000 groups

| One book among 100 members, on one core (m) | 200,000 cells | 1,000,000 cells |
| --- | --- | --- |
| The filer deals, and checks every slip | 1.6 s | 19 s, in 0.9 GB |
| Its packet | 11.9 MB | 53.5 MB |
| A member's slip, strip and Δ | 0.37 MB | 1.55 MB |
| Its check | 8.9 ms | 97 ms |
| The carrier's mixes and strips | 18 ms | 120 ms |

The ciphertext has 2.5 million entries, since each group adds six to its four cells.

At the peak of 1,000 filers in ten minutes, 2.9 come in a second. Checks then take a member half a core, and its host's filers about one (c). So the slowest 1% should wait 70 to 120 s, mostly for their own dealing and two uploads (c).
Approval asks for 13.1 GiB of memory and 9.3 GiB of disk.

Sixteen members of that size do not fit the memory that we had. So a trial build encrypted among four, which were lean and cold, on a fifth of the standard delays. One died before the ten filers came. The night was exact, and the slowest filer waited 47 s:
22 to deal, 16 to upload, and 5 for the members (m). A node took 1.2 GiB. **It has not run among more members.**
After the gates of cold nights had changed, two smaller nights were exact too. One had those four members, 300,000 cells in 200,000 groups, and so screens. The other had 16 members, 60,000 cells in 15,000 groups and 40 filers, and five members died in its rush.

Two things were in the way.

| Find | Fix |
| --- | --- |
| The lab dealt as many books at once as it had cores, and counted only their packets. Its process reached 8.9 GB | It deals in 2 GiB, and its estimate counts that. It then reached 3.3 GB |
| Filers' books had the last lane, and got nothing of an uplink that the stock kept full: 0 of 1,141 messages in 10 s (m). A long stock takes minutes | They get a fifth |

| Option for that lane | Verdict |
| --- | --- |
| Count filers' bytes in the pacing of lots | Not built. Cheats could then stop the stock for as long as they liked |
| Put them in the lane of members' books | It made the stock [70% slower](filers-rate.md#with-cheats) |
| **A fifth of the last three lanes' bytes, in stints of 256 kB** | Chosen. Filers and cheats can make the stock a quarter slower (c). The simulator's test, which allows a third, holds unchanged |

## A member's check

The profile of the check at 200,000 cells had the matrix kernel at 32%, the subsets' weights at 19% and their AES at 9%. The rest is flat.

| Change | Check, ms | Verdict |
| --- | --- | --- |
| None | 8.9 (m) | |
| **The ring's product by transforms modulo two 30-bit primes** | 7.9 (m) | Chosen. It gives the same numbers, and needs no prepared factor. Encrypting or unlocking takes 26 ms |
| The same in floating point | About 7.6 (c) | Its worst error could not be shown to stay under a half |
| Keep the multipliers, and do not draw them for each book | 0.3 less (c) | Not built. It holds 30 MB for a long night |
| Bound the figures through their roots, with no subsets of their own | 0.6 less (c) | Not built. It changes the proof, for a fortieth of what a book costs a machine |
| Drop the sign's flag, and prove u·(u − x) = 0 of the positive part | An array less | **Unsound.** The ring has zero divisors, so a multiple of p² passes with half of itself for u, and a size of zero |
| A sparse gross | About 4.5, for books of at most 512 rows (c) | Not built |

**The sparse gross gains less than we had hoped.** A dense book must still be taken, so each session would have two statements, and the members would learn which a filer used. Three in five of the lab's books have so few rows.
On 100 machines a book cost 27 ms with the machines' tunnels, of which 12 were the check. So it would give about 140 books a second (c), and not 170. A free check would give 220.

So the healthy rate should now be about 130 a second (c). It has not been measured again, and the packet still has 11.9 MB.

## The rota is deleted

Each book had t *reserves*, who put its check off when they were behind.

| | Without it | With it |
| --- | --- | --- |
| 16 members and 250 filers at once, with the lag halved to suit: slips checked (m) | 5,059 | 5,141 |
| A member's CPU for a book, ms (m) | 22.3 | 23.5 |
| A model of the queues among 100 uneven machines: books a second (c) | 144 | 151 |
| The same with 33 dead (c) | 88 | 86 |
| The same, healthy, with four times the lag (c) | 144 | 144 |

Each is one run. We had guessed that it would save a third of the checks. But slow members skip a proven book anyway. And a quorum's acks take a trip to be seen, in which the reserves catch up: the model has 86 checks for a book in place of 92.

## Spare packets in a rush

Those runs had 260 dealings, which take 4,160 checks. We take the rest for spares, as a run whose books took under 15 s had none. After 15 s a filer sent its packet to any other listener with a free place, however slow all members were. So just when the members were behind, their work grew by a fifth.
A filer now sends none to a listener whose own books take about as long, until 90 s have passed. A liar gains nothing by that, as it could already claim a queue. What this gains was not measured.

## The 10.7 s after the cut-off

One steep rush with 33 of 100 dead from the start had its result 10.7 s after the cut-off. **The cause was not found.** That run's logs were not kept, and it does not show among 16 members with five dead: 5.8 s with 60 filers and 5.6 with 250, against 4.4 when all are healthy (m).
With t dead every hop waits for the slowest member, and a few of those machines had lost 35 to 45% of their time to their hosts. That is our guess.
