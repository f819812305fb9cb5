# A daily job knows its night

## The problem

A filer's retry at 00:10 filed yesterday's book into the next night, and both results were certified with it. So did a job whose host's clock was wrong when it began. Jobs that overlapped overwrote each other's files. The bank's job and the filer's were written twice, and each lacked some of the other's care. The bank's had the same fault at midnight.

## Which night

A retry and the next day's job are the same command, and may have the same file. So no rule is right in every case, and the one that is chosen asks when in doubt.

| Option | Verdict |
| --- | --- |
| Finish the earlier night whenever its job has not ended and the file is the same | No. A firm whose book never changes would, after one killed job, exit 0 and miss the night |
| Go by whether the earlier night still runs | No. Its result may have come between the timeout and the retry |
| Go by the file's time of writing | No. Frames and pipes have none |
| Refuse any first book of a night whose revision is above 1 | No. The manual advises revisions that are times or run numbers |
| **A diary of the last job: its night, revision, book and start** | Chosen. Within 12 hours a retry goes on with its night. What may be a retry or a correction exits 2, and names both nights |

A diary entry holds up only one night, so a firm with an unchanging book cannot be shut out for good. The ages are by the members' clocks. A filer keeps the diary in its own folder, with the book's digest under its second secret, since its `--out` may be new each day.

The first version took other bytes under a revision that was no higher for the next day's book. A tester (a model) retried with the same rows, gzipped a minute later, and they went into the next night. So did a draft's retry after its correction. Other bytes now prove nothing, and only the time since the job's first and last run does. A run that comes 20 hours after an unfinished job, or 12 after a finished one, is still taken for the next day's. Nothing tells the two apart.

## The date

The first idea was the members' time less the monotonic time since the start. But that clock stands still while a host sleeps, and the job would wake up into tomorrow's night. So the start lies between that and the host's own first reading, and the job refuses if those are on different days.

Listeners accept a clock that is five minutes wrong. If more than t bulletins were issued on another day than the filer's, the job waits. If that lasts over 15 seconds, it widens both bounds by five minutes.

## The folder

Every write takes the folder's lock, and reads `.session` again. A job yields to a later night. It takes the folder unconditionally only at its start, so a mistyped `--session` in the future blocks nobody.

A replaced job needed no rule about revisions. No bare table replaces a labelled one of the same certificate, which also covers `result --out`.

## A filer's floor

| Option | Verdict |
| --- | --- |
| Keep the first night's floor, and ask for a new backup | No. It fails open |
| Ask the members whether the key has filed before | No. The floor protects the filer from those very members |
| Demand the option at `init` | No. It stops every script that makes a folder, also for series without a floor |
| **Pin it at `init`, with `none` as the default** | Chosen, as for the level. A folder of 0.6.0 that has settled none allows nothing |

A new filer who leaves the option out, in a series with a floor, now exits 6 and is told the step.

## What it costs

A run hashes its book once with SHA-256, and syncs up to four small files.
