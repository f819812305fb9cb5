# How release 8 cleans secret keys, and how a night knows its cleaning

## Problem

Release 7 converted a key to capitals and kept what the standard library calls letters and digits. A model that tested it found three faults. Turkish and Greek names missed their own capitals. Thai tone marks were dropped, so two words were one key. And `2030-1-15` was `2030-11-5`.
There was a fourth that nobody had seen: those tables of Unicode come with the compiler, so two builds of one release could differ on a new letter.

## The library

| Option | Against | |
| --- | --- | --- |
| ICU4X | The workspace has none of its crates, and would gain many for one function | Not built |
| `unicase` to fold, `unicode-normalization`, and `unicode-properties` for categories | The first two were in the lock already, and the third has no dependencies | **Chosen** |

Folding alone does not do. It leaves `İ` as `i` with a dot, and keeps the Greek accents that capitals lack. So those marks are dropped, and all other marks stay, since `Müller` is not `Muller`. A test compares each character of the first two planes with its capital, its small letter and its composed form.

## Punctuation between digits

A bank files one number for a key, so matching is an equivalence. If `12-345` and `123-45` both match `12345`, they match each other. No cleaning has the first without the second.

| Option | For | Against | |
| --- | --- | --- | --- |
| Drop all punctuation, as before | A sort code or a tax number matches with and without it | Dates and counters of varying width fall together | **Chosen** in the end |
| Keep every break between digits | No two groupings fall together | `01-23-46` would newly miss `012346`, in silence, against the guide's promise. A seller could hide a second financing with one dash | Lost |
| Pad single digits with a zero | `2030-1-15` would match `2030-01-15` | `20-3007` would newly match `2030/7` | Lost |
| Keep the breaks around a single digit between other digits | We took such a digit to show that the widths vary. Check digits and thousands stand at the ends, and still match | `12345678-1-23` misses `12345678123` in silence, and two dashes hide a second financing | Built, and [undone](bugs/keys-one-digit-hides-a-match.md) |
| Keep breaks only where the digits read as a date | Tax and telephone numbers would still match | `INV-2030-1-15` would newly miss `INV-2030115`, so a seller could still hide any number that starts like a year | Lost |

We also set both rows aside if one book had `12-345` and `123-45`, and [undid that too](bugs/keys-two-prints-are-set-aside.md). So that pair stays one key, which is known issue 231. A lender can look into a false hit, but nobody sees a miss.

## No night mixes two cleanings

| Case | Why it is safe |
| --- | --- |
| Two builds in one roster | The plan's fingerprint, and so the terms, cover a digest of what becomes of every character. A test holds the digest to the code and the libraries |
| A night that is open at the switch | With a receipt it is sealed or cancelled first. Without one it opens anew under another roster, whose fingerprint is in every number, so each book is read again |
| A series | Its order has only the job, so it goes on, and its next night has the new cleaning |
| Kept nights and filers | The compiler refuses both beside a secret axis. Other programs' fingerprints are unchanged |
| `result --book`, a repeated `submit` and `reader label` | The certified outcome has one more output, which names the cleaning. A result without it is read with the old one |
| `verify --book` | A proof has no outcome, so the book is tried both ways, and the commitment decides. At worst it passes a file whose keys release 7 took for those that were filed |

We first meant to put the cleaning's name in the job. Then every series in force would have kept the old faults, and a bank that set its order again would have got other terms than its peers. The roster's release would do for a node, but a reader's evidence does not have it.

**A wrong guess.** The first version hashed free text with a mark before it, so that `reader label` could try both cleanings and never mistake one for the other. A test of a real switch then gave a reader only blanks. Release 8 serves clients of release 7, so a reader's folder stays with the old binary, which knew no mark.
Now the result names its cleaning, and the cleaned form is again composed and in capitals. So ordinary keys keep their numbers, for an old client and for a reader's own script. A package's newest binary runs `reader label` for any folder. A reader that installs no new package gets a blank for a key whose cleaning has changed.
