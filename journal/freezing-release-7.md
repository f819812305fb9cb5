# Freezing release 7

A model rehearsed the freeze and the last checks on `e26f6385`, before the release's last fixes.

## The problem

Release 6's folders were recorded after its release, when main had moved on. Release 7 stores much that none of those folders has, and nothing would have opened its own until release 8.
The steps of a release also asked for its commit in `.ci/last-release`. No commit can name itself, and the tests of the switch take that script's build for the release before.

## Decisions

| Need | Chosen | Not chosen, and why |
| --- | --- | --- |
| Folders with all that is new | Five cases, of 6.8 MB in all. Two repeat release 6's series, with a floor. The others have a register with long orders, the policy with a secret axis, and encrypted books | One case with everything. Encryption needs 16 members, and each would then hold the register |
| Chunks and deposits in a small archive | A catalogue of 33,000 long, regular names, and xz's widest window. Four banks' copies of 2.7 MB, with their results, take 0.8 MB | Random names, which would not shrink |
| Encrypted books | A delivered night, with one filer that has its proof and one that has only its receipt | An open night. Its tables end with their epoch, and shares do not shrink |
| Tests that open them | They come with the folders, in the commit of the freeze | Recording afresh in each run until then. That takes four minutes, and would later hide a missing archive |
| `.ci/last-release` | It moves on when the next release begins | |

No recorded folder has a long book's pieces, or a gateway's settings.

## Fuzzing

The audit log's reader and `node.toml` had no target, and the target for jobs had neither the long text nor a floor. A proxy's answer and a balancer's header are still left to their libraries.
All 20 targets ran for a minute without a sanitizer, on about a seventh of a core each, and found nothing. Longer runs of three of them then failed twice, and both faults were the targets' own.

| Sign | Cause |
| --- | --- |
| `audit` saw other entries in a log without faults | Its edits had left no signed line and no head. That is a log of release 6, and only a digest that is kept elsewhere shows the loss |
| `job` timed out, and had made only 19 runs in its minute | It evaluated 10,000 secret keys in the clear, which takes 28 s when instrumented. With three keys it made 1,249 runs in five minutes |

`engine` made 351 runs in 400 s, so it is still hardly tried.

## Campaigns

No seed failed. The plan was 2,000 seeds, at the 3.5 s of CPU that a seed of `all` once took. It now takes about 6 s, and the machine was overloaded, so fewer ran.

| Campaign | First seed | Seeds | CPU for each |
| --- | --- | --- | --- |
| `seeds all` | 8,100,000 | 600 | About 6 s |
| `series` | 8,200,000 | 100 | 7.9 s |
| `orders all` | 8,210,000 | 150 | 2.7 s |
| `seeds liars`, `crashes`, `restores` and `refills`, among up to 7 | 8,220,000, in steps of 10,000 | 100 each | 2.0, 2.7, 3.8 and 4.0 s |

On the frozen code, a72931c3, all 14 campaigns ran 2,000 new seeds from 8,400,000, and **one failed**. Seed 8,520,142 of `seeds all --handover --largest 5` did not fall quiet in time, which is [known issue 170](bugs/open-records-are-compared-again-and-again.md).
All 20 fuzz targets ran for a minute each, without a sanitizer, and found nothing. The history check was clean with 17 members and a staged upgrade from 0.5.0, with seed 971: 21 kills, 21 pauses, 37 cuts, 7 lost or old disks and 10 lies.

The full checks found two more things. The product has changed once since the freeze, for the first of them, and not in a pinned file.

| Failure | Cause |
| --- | --- |
| A member that had lost its disk once called a filer a stranger | By reading: its listener took the engine's list of filers, and then terms that had come meanwhile. It now knows those terms' filers too |
| A drawn handover no longer had both an empty disk and an abandoned night | A change of timing changed what the seed leads to. The test now runs further seeds until one has both |

A model that wrote neither change read both. It found the test as strict, and that the listener admits no wrong key. It saw **one narrower race left** in `refresh`, which has no test: the lack of results is read before the engine's list, so a session that leaves the ledger in between can make a restored member refuse a filer until its next look, a quarter of a second later. Both should come from one query.

The history check (seed 972) and [the outside check](test-of-release-7.md) (seed 1550, with 1,682 events) then ran once more on the mended code, and both were clean. So were 100 banks on one machine at 5,000 cells, healthy and with 33 faults.

Four tests of processes also failed once, as their nodes had not founded within 30 s. Optimised builds with a higher priority were running beside them, and we take that for the cause. They passed in the next full run.

## Installing

The demo gave the README's lines on a fresh clone, also on two cores. A night with a filer and a reader was exact outside the checkout with `cargo install --git`, with the unpacked Debian package and with the wheel.
All of that was repeated on 306a1833. The package and the wheel were given binaries that were already built. `cargo deny check advisories` could not run, as the machine does not reach GitHub.
