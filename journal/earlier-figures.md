# Figures of versions 0.2.0 and 0.3.0

These have not been measured again, so they have left [the manual](../docs/reference/performance.md), whose method they follow. They are of version 0.2.0, unless stated.

## With 33 liars

One kind of [lie](../docs/internals/lab.md#scenarios) at a time, by 33 banks spread over the delays, on the standard WAN. Each row is one run, on machines where a night without liars took 22 s.

| Lie | After the cut-off | In total | Sent | Memory |
| --- | --- | --- | --- | --- |
| `heavy-requests` | 4.5 s | 30 s | 1,290 MB | 1,462 MiB |
| `private-chains` | 4.2 s | 31 s | 890 MB | 873 MiB |
| `junk-votes` | 4.1 s | 33 s | 1,570 MB | 1,354 MiB |
| `unserved-dispersals` | 3.6 s | 36 s | 1,590 MB | 1,453 MiB |

Nearly all of the added time comes before the cut-off. Where the liars' acks are missing, every dealer disperses their shares, which doubles the bytes. Liars that spoil the stock, as `kept-seeds`,
`thin-spoiling` and `take-turns` do, cost more until they have been named. With 100 banks and 5,000 cells on one machine of 32 cores, `take-turns` made a night last 187 s in place of 31.

## Jitter

Jitter costs about as much as its largest delay, or less. These are the total times of `night --generate 20000 --banks 4` with 0.3.0, in three runs on one machine.

| Delay | 2 ms | 50 ms | 350 ms |
| --- | --- | --- | --- |
| Fixed (`delay_ms`) | 1.0 to 1.1 s | 2.9 s | 15 to 16 s |
| Drawn for each packet, from zero up to that (`packet_jitter_ms`) | 1.1 to 1.2 s | 2.2 s | 9.9 to 10.6 s |

## Cold sessions

A cold session's disk holds its inputs, its live values, a fixed window of stock, and the fragments of its [newest checkpoints](../docs/internals/protocol-evaluation.md#checkpoints). Fragments are largest with few banks.
These are single runs of `night --banks 4 --cold` with no scenario.

| Cells | 200,000 | 1,000,000 | 2,000,000 | 4,000,000 |
| --- | --- | --- | --- | --- |
| Peak disk | 387 MiB | 2,084 MiB | 2,713 MiB | 3,992 MiB |

## Other systems

The bytes that a party sends for one more alert: whether the absolute sum of all inputs passes a public limit, with inputs, preprocessing and output.
Tidewater's figure is the difference between two nights without a scenario, and includes its range proofs and group alerts.

| System | Guarantee | 7 banks | 16 banks | 31 banks |
| --- | --- | --- | --- | --- |
| Tidewater | Asynchronous, always finishes | 2.6 kB | 3.3 kB | 4.6 kB |
| MP-SPDZ `sy-shamir` | Synchronous, aborts on any fault | 15.7 kB | 35.7 kB | 69.8 kB |
| MP-SPDZ `atlas` | Semi-honest | 4.9 kB | 5.4 kB | 5.8 kB |

The nights had 2,000 and 22,000 cells, or 1,000 and 11,000 with 31 banks. Small nights spend extra bytes on fewer layers and on spare stock.
MP-SPDZ is as of June 2026, and ran our own comparison circuit, which takes a fifth of the bytes of its built-in one.
[Another entry](peers.md) also compares rates of multiplication, which were measured with the first release only.
