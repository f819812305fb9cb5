# A manual in five parts, with a generated reference

## The problem

The manual had 80,000 words in 43 pages of one folder. Routine steps stood among rare races, and an operator's path had 19,700 words. A model that tried it as a new user listed nine passages that it could not follow.
An earlier limit on the manual's bytes had caused much of that: facts were kept by dropping the words between them.

## The parts

| Option | Verdict |
| --- | --- |
| Edit each page in place | Not tried. A page would still serve both a first-time reader and someone who looks up a rule |
| Cut the special cases, and trust the error messages | Only for a few. Most describe what happens by itself, such as when a night lapses, so no message ever meets them |
| Guides with only the usual path, each with a reference page that has all its rules | Chosen |

| Part | Words |
| --- | --- |
| Start, concepts and guides | About 10,500. The longest page is the tutorial, with 770 |
| Reference, written by hand | About 47,000 |
| Reference, generated | About 22,000, most of it options that several commands share |
| Internals | About 30,000 |

So the manual has grown. The same rules take more words in whole sentences. We had expected the guides to need all of 14,000 words, and they did not, once every rare case had a page to go to.

## One word for each thing

The pages for users say *night*, *bank*, *submit* and *dishonest*. The internals say *session* and *party*, as the literature does. *Session* was the other candidate for users, as options and the API have it. But the daily job is named `night`, and most nights are nightly.
The commands' own messages still mix both words, and *member* with *bank*. Scripts and tests match on those texts, so they were left, and the glossary gives both words.

## Generating the reference

| Option for the commands | Verdict |
| --- | --- |
| `clap-markdown` 0.1.5 | Tried. It panics on `result --table`, which conflicts with the global `--json`, because it renders a subcommand without its parent's options |
| Paste each `--help` into a block of code | It would repeat the common options and the exit codes 70 times |
| Walk clap's own model | Chosen. It takes about 60 lines |

Settings come from the first paragraph of each field's doc comment, and their defaults from the type. Endpoints come from the OpenAPI description and the function that guards them, and metrics from a running node.
The metrics' help texts read badly out of their order, as in "Those that they suppressed", so they were rewritten.

A further test parses every command in every page for users with clap. That covers those that no test can run, such as the ones that need a secret store.

## The shortest set-up

Seven banks and twenty filers were taken to a first night on real nodes, with one of the banks as the publisher. [The earlier trial](control.md) had an outside publisher, and was counted by another model, so the two counts of commands may differ in what they include.

| | Earlier trial | With a bank as publisher |
| --- | --- | --- |
| Commands | 89 | 81 |
| Files carried by hand | 39 | 32 |

The 81 are five for each bank, two for each filer, one roster, one joining of the filers' rows, one publication and three reviews. The manual cannot make it much shorter. These changes of the product would, and none is built.

| Change | Commands saved | Files saved |
| --- | --- | --- |
| `filer init` and `schedule set` make the layout from a sample | 27 | |
| A filer enrols at a listener with a one-time code, and the publisher takes the register from there | 1 | 20 |
| A node that starts with a fingerprint and one peer's address fetches the roster, and so needs no `join` | 7 | 6 |

That would leave 46 commands, and the six cards. A bank that publishes also lacks `publisher status --missing`, so it cannot chase filers as an outside publisher can.

## A test by a model that knew only the manual

A model that had seen no code, test or journal followed the manual on real nodes. It did the tutorial, and the first task of an operator, an analyst, a filer, a supervisor, an auditor and the secretariat. It only read the contributor's page, and ran no step that needs root or systemd.
It took seven banks and twenty filers to a first night, replaced a bank, and ran three more nights with an outside publisher, a minute apart. Every book that was submitted counted.

The set-up took the 81 commands and 32 files that are counted above. The banks also edited three `node.toml` files for listeners, and the night itself took 27 daily jobs. The 32 leave out the client package and the catalogue, which each filer needs too.

| What it found, all now changed | README, start, concepts and guides | Reference |
| --- | --- | --- |
| Passages that it could not follow at one reading | 67 | 23 |
| Terms that were not explained | 12 | 3 |
| Steps that were missing or wrong | 13 | |
| Statements that the code showed to be incomplete or wrong | | 11 |

These counts are one model's judgement. It made no second trial with the new text. The worst cases were these.

- **The analyst's layout refused real books.** The sample had only a short row, so the first long row was refused. The layout also demanded the night's date, which the guide's night `monday` does not have. The guide's test made the layout and never used it.
- **The secretariat's revision was the date.** A second publication on one day needs a longer number, and tomorrow's date is then too low.
- **`roster approve` without a file asks a question,** and with a file it does not ask a script. The guide said neither, so five approvals failed and `roster wait` waited in silence.
- **A removed filer can still submit until the next review.** The guide did not say so, and the reference said only that it "keeps its place".
- **Some short sentences had lost a step of their reasoning,** such as "Large false positions make a dominated group look evenly held". The Herfindahl index and *holder* were never explained.

Start, concepts and guides grew from 10,400 words to 11,800. The test also met these messages and habits of the product. [They have since been changed](#the-messages-that-misled).

| Where | What misled |
| --- | --- |
| The first `publish` | It prints `error:` for the expected outcome, and asks for reviews "at more banks than can be faulty" without the number |
| `layout new` | It replaces an existing layout without a word |
| `check`, for a column of dates without a role | It suggests four options, and not `--date` |
| `status`, while a roster lacks approvals | It says `Handover  founding to …` |
| A newcomer's `schedule set`, before the switch | It says that the node is "still catching up" and to try again shortly, although it waits for other banks' approvals |
| `publisher status`, after a change of publisher | It calls the tables in force `revision 0` |
| `publisher status`, at a bank that publishes | It advises `publisher init`, which would make another publisher |

## A second model's test

Another model, which also knew only the manual, tried the changed text with four banks on real nodes. It did the tutorial, and the first task of an operator, an analyst, a filer, a supervisor and the secretariat. Every book counted.
It read all of start, concepts and guides, and of the reference only the glossary. It checked that the contributor's paths exist, and ran no step that needs root or systemd. It ran the guides' commands as a script.

| What it found, all now changed | First test | Second test |
| --- | --- | --- |
| Passages that it had to read twice | 67 | 12 |
| Terms that were not explained | 12 | 4 |
| Steps that were missing or wrong | 13 | 1 |

The two columns are two models' judgements, and the first model tried more. Nobody has tested the newest sentences.

- **The passages** were two in the README's figures, one in the concepts and nine in the guides. Most joined two facts in one sentence.
- **The terms** were a group's limit, a bank that *dominates* a group, the README's *receipt*, and the *prefix*, which has a hyphen for filers and none for banks.
- **The step** was `doctor` right after `status --wait`. It exited 6, because one bank had no link yet. The guide had said only that the remaining banks can start later.

Start, concepts and guides now have 12,000 words.

### The messages that misled

| Where | Now |
| --- | --- |
| `layout new` | It saves the layout that it replaces as `FILE.old-1`, or under the next free number, and says so. It cannot refuse, because the manual of 0.5.0 tells users to run it again. One fixed name for the copy would lose the good layout after two drafts |
| The first `publish` | It prints `note:`, and asks for reviews at a third of the banks, which is t+1 when rounded up. Its exit code and its JSON kind are the same. The command knows this outcome by its words, since a new code would change the API |
| `check` | It suggests `--date` for a column whose first value is a date |
| `status` | It says that the handover awaits the new roster's approvals and set-up. JSON still has the stage `founding` |
| A newcomer's `schedule set` | It says that the node waits for the switch. The newcomer's other commands still say "catching up" |
| `publisher status` | It calls revision 0 "the tables from before this publisher", and sends a bank to `status` and `proposals`. A night's line and `schedule review` can still say "revision 0" |
