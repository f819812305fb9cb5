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
