# A second review of tests that were changed

A model that wrote neither the tests nor the changes asked of each whether it is as strict as before. Where it was not, the model made it so.
The *break* is a fault that it put into the product for a moment. Verdicts with no break are from reading. No test showed a new bug in the product.

## After the estimate of disk grew

Among four banks the estimate went from 5 books to 12. Tests that size a disk by it then had room for everything.
`on_cramped_disks` lets waiting nights take those 7 books, and these tests now run on both kinds of disk.

| Test | As strict? | Now | Break |
| --- | --- | --- | --- |
| `corrections_that_come_together_take_turns_…` | No | Cramped too | No turns, or another order at each party. Only the cramped run fails |
| `the_correction_of_a_bank_that_has_died_…` | No | Cramped too, at 120% | The dead bank keeps its turn. Only the cramped run fails |
| `early_books_for_a_later_night_…`, `nights_that_are_filed_together_…`, `a_night_that_overtakes_another_…` | No | Cramped too. The last has three seeds | No reserve. Only the cramped runs fail |
| `however_many_nights_are_late_…` | Less so | Cramped too | No reserve. It fails either way |
| `the_books_of_a_late_night_…` | No | Cramped too | None that we tried makes it fail |
| `a_banks_own_figures_for_waiting_nights_…` | Not at 200%, which doubled the room for faults | The percentage leaves that room out | No refusal, or none for the run's sake |
| `the_books_of_waiting_nights_take_only_…` | Yes. Twelve books are the same half of the disk | | A reserve a tenth too small |
| The expected failure for an overtaking night | Yes. Both changes followed a fix that made the old case pass. It asserts its setup, and its twin with one night passes | | |

At 101% the dead bank's case fails on a cramped disk, which has no room for the dead member's fragments. That is the [known issue](bugs/open-night-beside-acked-books.md) of open nights that take a small disk.

## Estimates and proofs

| Test | As strict? | Now |
| --- | --- | --- |
| `filers_count_towards_the_memory_…` | No. It allows 41% too much in place of 30%, and nothing too little in place of 15%. That is [the fix's cost](bugs/disks-memory-of-long-books-beside-filers.md) | As it was left |
| The floor of two thirds, and the expected failure for seven banks | For four banks it is stricter. Seven had no check left | Their estimate must reach the measured 1,000 MiB |
| The pins of large nights, which now use the plan of 0.2.0 | Yes, for the plan that was measured. No measurement pins today's plan for those nights | As it was left |
| `every_book_has_the_whole_proof_…` | No. It lost its limit of 5 GB of disk, as four banks with 2,000 filers now need [13.4 GB again](bugs/core-x2-4-filers-missed-the-cap-on-whole-proofs.md) | A limit of 14 GB |
| `level_cells_needs_no_preprocessing_…` | It allows 42 more bytes a cell, which are the whole proof's | As it was left |
| The tests in `cheats.rs` and `admission.rs` | Stricter. Each case must now catch the cheat, or be refused | |

## The rest

| Test | As strict? | Now | Break |
| --- | --- | --- | --- |
| The driver's `may_be_doubted` | No. It excused the refusal of any new key | A night's first key after a lost disk must be taken | The node doubts that key too |
| The history check of lost receipts | Weaker than the promise | It demands those of earlier rosters, if the bank's disk lasted from the receipt to the result | Members give no copies |
| `test_adopted_terms_…` | Not quite. It retried any failure of the first approval | It waits for the offer, approves once, and shows that the terms are in force | |
| The two restored orders that redo their setup | Yes. Only the clock starts one again, before the restore | | |
| `test_a_replaced_token_is_in_its_file_…` | Stricter. The file's token must still work, and a later revocation must stand | | |
| `one_member_cannot_open_a_night_…` | Yes. It waits for the offer at more banks, and asserts the same | | |
| The simulator's limit for a whole run | Longer only for 25 restores or more, which could not fit it. The limits that find a stall are the same | | |
| `a_row_with_the_only_comment_…`, and its twin in Python | Stricter on wrong answers. The sound row has the shape of a split amount, so it must be refused, and be read with `--ignore` | | |
| `test_retries.py`, with drafts from another host | Yes. That keeps the host's note of a first try from hiding the node's part | | |

A rejoined bank's old node that t or fewer members answer had no expected failure. It is now `a_party_gives_a_roster_up_once_all_that_are_left_of_it_serve_its_key_no_more`.

## Left

The history check cannot run `wipes` with `--handover`. The first wipe waits for a receipt of the bank that has yet to join, so the run never ends.
