# The store

## Problem

A commit must be atomic and durable. It may be a few kilobytes of log, 200 shares of up to 1 MB, or
one value of 100 MB, and in the lab 100 nodes share a disk. Removed data must free its space, and
removed shares must not stay readable in any file.

A database alone does not do the last: redb's freed pages keep their contents until they are reused.
So redb holds the keys and the small public values, and everything else lies in files.

## One file a value, or one a commit

The plan was a file for each value. A throw-away script wrote 200 values, synced them, and synced the
folder, on ext4 on a virtual disk. Milliseconds, median of three:

| | 100 KB values | 1 MB values | 100 KB, slowest of 16 processes |
|---|---|---|---|
| a file each, synced as written | 90 | 224 | 360 |
| a file each, all synced at the end | 83 | 253 | 325 |
| **one file** | 18 | 127 | 137 |

Putting off the syncs was expected to let them share the work, and gained nothing clear. So each
commit writes one *pack*, and syncs the pack, the folder and then the index. A commit without packed
values syncs only the index.

Values in a pack die at different times. Each starts on a 4 KiB boundary, and removing it punches a
hole; the file is deleted with its last value. Opening erases whatever the index does not name, which
covers a crash on either side of the index's commit. Values are written at `put`, so a large commit
is never held in memory.

`cargo run --release -p tidewater-store --example commits`, median milliseconds on a shared machine:

| values | put and commit | read, from the page cache | remove and commit |
|---|---|---|---|
| 4 of 1 KB | 0.32 | under 0.01 | 0.32 |
| 1 of 100 KB | 0.97 | 0.03 | 0.52 |
| 200 of 100 KB | 18 | 4.4 | 5.6 |
| 200 of 1 MB | 108 | 21 | 28 |
| 1 of 100 MB | 64 | 99 | 15 |

## Damage

A value's checksum lies in the pack, not in the index. In the index it would outlive the value, and
let anyone with the file test guesses at a bank's figure. It is XXH3, as it guards against accidents:
whoever can write to the folder can read the shares anyway.

redb promises an error rather than a panic only for the check that it makes on opening, and a panic
aborts a release build. So the store always asks for that check, and afterwards compares each page
that redb reads with a checksum of the page as last seen.

## Limits

- Erasing frees blocks. It does not scrub the device or its snapshots; that needs an encrypted disk.
  The names and lengths of removed secrets can linger in the index.
- Without hole punching (outside Linux, or on some file systems) a removed value is overwritten with
  zeros, and its space comes back only with the whole pack.
- After a crash, redb cannot tell damage to its newest commit from a torn write, and falls back to the
  commit before. That has since been [mended](bugs/record-11-flipped-bit-undoes-commit.md), with a second sync that the table above lacks.
- Tests kill the process, fill the disk and fail a sync. None cuts the power.
