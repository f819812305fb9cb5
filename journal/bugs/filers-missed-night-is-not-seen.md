# A retry without a name filed a missed night's book in the next, if nights closed out of order or lapsed

**Found by** a model acting as a tester of [the fix before](filers-repeat-after-a-long-extension.md), on real processes.

**How it showed.** A filer had Monday's receipt, and its run for Tuesday reached no listener. Its retry put Tuesday's book in Wednesday if Monday closed last with a manual or an equal cut-off, or if Tuesday lapsed.

**Cause.** The filer asked only for the receipt of the night that closed last, and of those whose cut-offs looked later. The ledger did not note a night that lapsed.

**Fix.** The filer must be done with every closed night. It is if it had a receipt for that night, or for a closed one that opened only after that one had closed. The ledger's ids show this, so no cut-off is compared.
A lapsed night is noted. The folder notes its receipts outside `nights/`, since the manual lets a filer erase those. A repeat of figures that have their receipt in the due night skips the check, which mends a newcomer's repeat.

**Not taken.** Excusing a night by one that both opened and closed after it. Members may approve Tuesday before Monday, and Monday may still close last.

**Test.** `a_missed_night_is_seen_in_whatever_order_it_opened_and_closed_beside_another`, `a_missed_night_that_lapsed_is_seen`, `a_newcomer_repeats_the_book_that_has_its_receipt_without_a_name`.
The tester's script showed the fault before the fix. `a_punctual_filer_needs_no_name_although_its_nights_overlap_and_it_erases_their_folders` guards the plain nightly job.

**Cost.** After a missed night, each night that was already open needs its name, and so does one more. A consortium that opens over 15 nights ahead always needs names. The agenda's layout changed, and the folder gains a small file a night.

**What no rule can know.** A book for a night that never opened looks like the next night's.
