# Names, libraries, and where old data is read

A review of 0.3.0 by a model found that 31 files outside the upgrade knew of earlier releases. Several private words stood for standard ones, and five parts were written by hand.

## Old data

The rule that it proposed was: convert once, and keep no branch at run time. That holds for all that a node alone owns, such as orders, tokens, reports and submissions. It cannot hold for the rest.

| Still read at run time | Why no migration reaches it | Where |
| --- | --- | --- |
| A program with no room for the whole proof of its gross | The certificate covers its text, and `verify` has only the user's `evidence.json`. So storing each result's layout in the node, as proposed, would not remove the second compilation | `program/src/released.rs` |
| A filer's receipts and packets from before revisions | They are signed, and a filer's folder has no upgrade | `filer/src/released.rs` |
| The first formats of the owner's file | They say which upgrade to run | `store/src/released.rs` |
| Old pads, and terms that name no members | A member may fetch such a result after its upgrade | `upgrade`, and `node/src/handover/upgrade/jobs.rs` |
| A change of roster that only some members had saved | Only peers can show it. We kept this, since without it those members would need a history file in the middle of an upgrade | `node/src/handover/upgrading.rs` |
| Old transfers, roster formats and hashed names | Signatures and fingerprints cover them | The frozen types, and `protocol/src/session/names.rs` |
| Bare numbers in evidence, `handover_grace_s`, and an imported book's `id` | The user holds them, perhaps read-only | A few lines each, where today's are read |

`cutoff_utc` is left only as the refusal that says what to give instead. A test fails if any other file names an earlier release. It reads words, so it would miss a branch that names none.

## Names

| Was | Is |
| --- | --- |
| `Term`, beside a session's `Terms` | `Epoch`, and `PastEpoch` for the engine's view of one. The table and the JSON fields are still `terms`, and the OpenAPI schema `Term` |
| `Means`, `Mandate` | `Resources`, `Authorization` |
| `Orders`, for the desk's terms and for roster commands | `Consent`, and `handover/approval.rs` |
| `Verdict`, for a filter's and a publication's | `Match`, `Checked` |

These stay. The [glossary](../docs/reference/glossary.md) has the standard term for most.

| Word | Why |
| --- | --- |
| Vote, handover, succession, founding, ration, edition | Users see them, in commands, JSON, metrics or the API's schemas. A new name in the code alone would make two words of one |
| Transfer, bequest, word, charter | The first three are frozen types, and the manual has the last |
| `Book`, `Night` | Each crate has its own view of the one thing |

## Libraries

`cargo-deny` now runs in CI, and the search for a port's user went with tokens in the clear. These stay by hand. We judged them by reading, and tried none of the libraries.

| By hand | Proposed | Why not |
| --- | --- | --- |
| `tables/src/days.rs`, 372 lines | `jiff`, with a declared format | `--where` and `--date` take a day however it is spelled. A declared format would stop those jobs |
| `golden/src/layout.rs`, 365 lines | `serde-reflection` | It needs a sample for each decoder that validates, and every pin would be recorded anew. Only tests use this code |
| `deploy/licences.py`, 56 lines | `cargo-about` | A package's builder would need one more tool, and a template |
| The queue in `node/src/logs.rs`, 50 lines | `tracing-appender` | The metric of dropped lines also counts those that could not be written, which would need a writer of our own again |

## Duplicates

A search for runs of six equal lines found 419 pairs, of which 350 were alike only in shape. Of the rest, nearly all that we opened are a trait's signature, a list of imports, an exhaustive match, or a frozen type beside today's.
The true repeats were shorter or worded differently, and reading found them: the filer's way to reach listeners, today's date, and the saving of a receipt.

Two tasks still ask for receipts, through that one function. One goes by the bank's filings, and the other by certificates after a lost disk, when there are no filings.

## Release 7

The review of 0.5.0 is followed up in [rigs-and-names](rigs-and-names.md).
