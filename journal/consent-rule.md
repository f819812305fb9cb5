# Which outputs need a bank's consent, and where an order keeps it

Since release 8, the three counts or flags below are [spared only in the two examples](bugs/consent-flags-probe-a-named-bank.md).

## The problem

Version 0.6.0 stopped an approval if an output had a row from each bank, or if exactly one bank was pooled into it. Models that tested it on real processes got single banks' figures past that in ten ways, with three causes.

1. The verdict came from the compiler's origins, which are reset wherever a range is a single number. A table of ones, a table of zeros, an old copy and the range 0 to 1 of a missing night each made an output constant, and so harmless.
2. Only a product with a public weight narrowed the set of banks. `select`, a difference of two totals, a map and `spread` did not.
3. The verdict was reached once, when the order was set, and the order did not store the answer.

The fix had to leave `Origin::bits`, the circuit and the layout of `Standing` as they are, since 0.6.1 shares a roster and a folder with 0.6.0.

## The rule

An output needs consent if its entries go by single banks, or if it combines banks that anything but their figures tells apart. `crates/program/src/lineage` works that out from the syntax tree. It reads no table and no range, and follows a loop until nothing changes, as a parameter can give the number of turns. Only the bits of the kept nights that a job reads enter into it.

| Option | Why not |
| --- | --- |
| Stop the folding in `Origin`, and add one bit | `bits` and `counted_in` read the folded origin, so terms and circuits would change. A second origin in every `Value` would touch about 35 places, and still need tables to compile with |
| Lower the program a second time, with folding off | It needs a mode in the compiler, made-up tables, and a compilation for each night's check. A count of turns from a table would still change the verdict |
| Judge on several sets of made-up tables | No finite set covers `w == 7` |

The origins stay, for what needs the true tables: whether a condition guards, whether an output is one small count, and which banks a weight leaves. They can add a warning, and never decide on consent.

Four cases needed a decision.

- **`output o[peer] = sum(owes, bank)`** had no warning. It is the total owed to each named bank, and it changes when two banks are renamed, so it now needs consent.
- **`private output o[bank] = sum(swap(x) * choice, peer)`** lets any bank read a named bank's figure through its own input. An input over `peer` alone needs no consent, so `gridlock` and `contagion` run as before. One that weights the peers' own figures does. The first version asked that only of a private row, and a tester read the figure off the public total, while the others asked for nothing. A total of such inputs weights figures in the same way, and both shipped programs do that, so up to three single counts or flags are spared there. A bank can still probe those.
- **A count of the steps that a picked bank's figure reaches** is a choice by size, as `median` is. But it looks like a harmless count, so it is stopped and not only warned of.
- **A kept array** has one bit for "weighted or picked", by name or by size, and none for what was done along `peer` to an input over `peer`. Both are taken for names. A query of a kept maximum, or of a kept matrix of debts, thus needs the option although it may be harmless. A night that keeps something made from `owes[peer = 2]` has no bit for it. That first passed for harmless, until a tester kept the assets of the banks that owe one bank nothing. Such a night now needs consent itself, and the node judges its readers by the program in its description. A description that says more needs a new release.

`renaming.rs` draws 300 programs with their tables, renames two banks throughout the books and the kept night, and compares what a third bank sees. It fails on 0.6.0 at its fourth program. A single run with 5,700 more programs passed. Beside it, a digest of 1,481 drawn plans and descriptions is the same under 0.6.0 and now. Of the shipped examples, `auction`, `netting` and `settle` need the option, as before. The lab's yardstick uses `spread`, and the lab always gives the option.

## Where the consent is kept

| Option | Verdict |
| --- | --- |
| A field of `Standing` | It changes a stored layout and every order's digest. That is the form for the next release |
| A table beside the orders | 0.6.0 would ignore it, but it is in no record. After a lost disk, `recover` would bring back an order that approves nothing. An amendment of holidays under 0.6.0 would cut it loose too |
| Two marks in the order's salt | Chosen |

The salt has 32 random bytes. Now 16 are random, and mask two marks of 8 bytes. One is a yes or no for the order's own terms. The other is a short digest of the last earlier program that had consent, for a night that is still open on it or that the order keeps to under `--until-agreed`. A random salt shows a yes with a chance of 2^-64, so an order that 0.6.0 has set has no consent. The ledger's digest covers the salt, and records, backups and amendments carry it, under either version.

An order of 0.6.0 whose program needs consent approves nothing until it is set again, even if the option was given then, as nothing recorded that. `status` says so from the first start. The clearing job never needs consent.

**A wrong guess.** The check of each night first looked the order up among those that the node's view showed in force. The view can be behind the engine that asks, so two of four nodes refused a night that they had consented to, and tried again only after 15 s. It now takes the newest order, and answers "not yet" if there is none.
