# Bugs

Models that wrote none of the code tested versions 0.2.0, 0.4.0 and 0.6.0, and then the fixes, on real processes. Each entry says how one bug showed, its cause, the fix and its cost, or that it is still open.

| Entry | What went wrong |
| --- | --- |
| [absent-follower-lets-one-member-undo](absent-follower-lets-one-member-undo.md) | A follower that missed a cancelled night let one member undo its regrouping |
| [access-unreadable-token-was-called-wrong](access-unreadable-token-was-called-wrong.md) | A failed read of the token file was answered as a wrong token |
| [api-z2-6-json-book-ignored-decimal](api-z2-6-json-book-ignored-decimal.md) | `?decimal=comma` was ignored beside a JSON book |
| [audit-readers-take-any-memory](audit-readers-take-any-memory.md) | Readers of the audit log took any amount of memory |
| [baggage-took-seconds-among-256](baggage-took-seconds-among-256.md) | Among 256, a member that had missed a few rounds took seconds to choose a block's parents |
| [books-answers-disagreed-with-the-counted-input](books-answers-disagreed-with-the-counted-input.md) | A node vouched for a draft that did not count, or called the counted book late |
| [books-answers-of-two-moments](books-answers-of-two-moments.md) | `submit --no-wait` made up its state, and `receipt` could save two versions' files |
| [books-bare-figures-retried-in-another-order](books-bare-figures-retried-in-another-order.md) | A keyed retry filed bare figures under other members, or other terms |
| [books-broken-off-draft-outlives-a-restore](books-broken-off-draft-outlives-a-restore.md) | The retry of a draft that broke off replaced its correction, after a restore or a restart |
| [books-caught-up-before-the-versions](books-caught-up-before-the-versions.md) | A node said `caught-up` before it had the receipts' versions back, so disks lost in turn still lost receipts |
| [books-failed-look-taken-for-absence](books-failed-look-taken-for-absence.md) | Four commands took a failed look at a file for its absence |
| [books-interrupted-night-resumes-wrongly](books-interrupted-night-resumes-wrongly.md) | A node took up an interrupted night that its bank had cancelled, corrected or already run |
| [books-keyed-repeat-fails-after-a-change](books-keyed-repeat-fails-after-a-change.md) | The keyed repeat of a corrected draft failed once the roster had changed |
| [books-keyless-book-told-to-drop-its-key](books-keyless-book-told-to-drop-its-key.md) | `submit` without a key was refused with "submit it without a key" |
| [books-keys-lost-with-disk-and-roster](books-keys-lost-with-disk-and-roster.md) | A lost disk and a change of roster let a draft's retry undo its correction |
| [books-refused-draft-undid-correction](books-refused-draft-undid-correction.md) | The keyed retry of a refused draft replaced its correction |
| [books-repeat-refused-as-unlike](books-repeat-refused-as-unlike.md) | The repeat of an accepted book was refused as unlike the last |
| [books-repeat-undone-after-a-restart-and-restore](books-repeat-undone-after-a-restart-and-restore.md) | An older draft undid a repeated last word, if the backup was followed by a restart |
| [books-result-out-races-the-result](books-result-out-races-the-result.md) | `result --out` without `--wait` could save a good night with no tables |
| [books-saved-figures-outdated-wrongly](books-saved-figures-outdated-wrongly.md) | A refused book erased an interrupted night's figures, and a restored node filed them over a later book |
| [books-third-lost-disk-loses-receipts](books-third-lost-disk-loses-receipts.md) | Of three disks lost in turn, the third lost its receipts for good |
| [books-w2-8-restored-node-answered-from-its-backup](books-w2-8-restored-node-answered-from-its-backup.md) | A restored node called a corrected draft accepted, and said that it had no results |
| [change-of-a-lost-order-waited-for-ever](change-of-a-lost-order-waited-for-ever.md) | After a lost disk, `schedule set` waited for ever |
| [change-under-constant-restarts](change-under-constant-restarts.md) | A change of roster under constant restarts took ten times as long as in 0.2.0 |
| [clear-is-never-logged](clear-is-never-logged.md) | A `schedule clear` was forgotten before the log had it |
| [clients-1-book-filed-under-other-catalogue](clients-1-book-filed-under-other-catalogue.md) | A book was filed under another catalogue than it was read with |
| [clients-10-waiting-submit-gets-other-receipt](clients-10-waiting-submit-gets-other-receipt.md) | A waiting `submit` exited 0 with another book's receipt |
| [clients-12-abandoned-night-looks-done](clients-12-abandoned-night-looks-done.md) | An abandoned night looked done |
| [clients-13-report-compares-other-series](clients-13-report-compares-other-series.md) | The report compared two different series |
| [clients-14-correction-missing-from-audit](clients-14-correction-missing-from-audit.md) | A book that was submitted during a stop counted, and was not audited |
| [clients-15-python-sends-plain-http-off-host](clients-15-python-sends-plain-http-off-host.md) | The Python client sent the token and the book in clear to another host |
| [clients-16-clean-restart-refuses-waiters](clients-16-clean-restart-refuses-waiters.md) | A clean restart or a change of roster ended waiting clients with "approve it first" |
| [clients-17-file-token-gets-proof](clients-17-file-token-gets-proof.md) | A token that may only file could fetch the book's proof |
| [clients-18-large-result-cannot-be-verified](clients-18-large-result-cannot-be-verified.md) | `verify` refused a genuine result of half the allowed size |
| [clients-2-stopped-draft-overtakes-correction](clients-2-stopped-draft-overtakes-correction.md) | A draft that was stopped with Ctrl-C overtook its correction |
| [clients-20-line-break-in-label-escapes-guard](clients-20-line-break-in-label-escapes-guard.md) | A line break in a label got a formula past the guard in CSV |
| [clients-21-bad-tls-key-not-reported](clients-21-bad-tls-key-not-reported.md) | A TLS key that no longer fitted was not reported, and the next start failed |
| [clients-22-result-wait-gives-up-midway](clients-22-result-wait-gives-up-midway.md) | `result --wait --out` gave up at a restart, and left two nights' files |
| [clients-23-packed-files-exhaust-memory](clients-23-packed-files-exhaust-memory.md) | One preview of 8 MB made the node abort |
| [clients-3-old-key-confirms-unfiled-book](clients-3-old-key-confirms-unfiled-book.md) | A new book under an old key was reported accepted, and never filed |
| [clients-4-own-retry-undoes-correction](clients-4-own-retry-undoes-correction.md) | The clients' own retry undid a correction |
| [clients-5-keyed-job-cannot-refile](clients-5-keyed-job-cannot-refile.md) | After a fallback a job with a key could never file |
| [clients-6-rightless-token-blocks-books](clients-6-rightless-token-blocks-books.md) | One request by a token without rights blocked every large book |
| [clients-7-revoked-token-files-book](clients-7-revoked-token-files-book.md) | A revoked token still replaced the bank's book |
| [clients-8-metrics-show-private-output](clients-8-metrics-show-private-output.md) | The metrics gave a private output to a token without rights |
| [clients-9-roster-change-forgets-keys](clients-9-roster-change-forgets-keys.md) | A change of roster forgot the keys, so a retry undid a correction |
| [clients-K18-port-taken-while-down](clients-K18-port-taken-while-down.md) | Another local user took a stopped node's port, and got the token and a book |
| [clients-deferred-accept-hangs](clients-deferred-accept-hangs.md) | Behind a loopback proxy that defers accepting, each request waited 30 s |
| [clients-do-not-outlast-a-pause](clients-do-not-outlast-a-pause.md) | Clients gave up on a node that had been paused |
| [clients-timeout-is-not-kept](clients-timeout-is-not-kept.md) | A timeout of seconds took minutes when the node hung |
| [clients-z2-8-timeout-and-a-full-backlog](clients-z2-8-timeout-and-a-full-backlog.md) | A timeout did not fire once a hung node's backlog was full |
| [core-1-wiped-dealer-never-catches-up](core-1-wiped-dealer-never-catches-up.md) | A node that lost its disk in mid-dealing never caught up |
| [core-2-wait-grows-with-the-outage](core-2-wait-grows-with-the-outage.md) | After an outage, a night waited for a dead bank for an eighth of the outage's length |
| [core-3-more-than-eight-sessions-with-stock](core-3-more-than-eight-sessions-with-stock.md) | Any number of sessions could have stock at once |
| [core-4-jitter-sinks-the-budget](core-4-jitter-sinks-the-budget.md) | Jitter drove every node's budget to 256 kbit/s |
| [core-5-last-book-is-not-dealt-again](core-5-last-book-is-not-dealt-again.md) | A bank's 64th book was not dealt again after a restart |
| [core-6-reordered-copies-count-as-loss](core-6-reordered-copies-count-as-loss.md) | A millisecond of reordering counted as heavy loss |
| [core-K15-gross-of-a-long-input](core-K15-gross-of-a-long-input.md) | The gross of a long input among many banks was only partly proven |
| [core-K15-gross-was-partly-proven](core-K15-gross-was-partly-proven.md) | A liar could file a book whose gross was above the bound |
| [core-K22-faulty-processor-convicts-its-bank](core-K22-faulty-processor-convicts-its-bank.md) | A faulty processor could have its own bank convicted |
| [core-K28-fifth-lost-disk](core-K28-fifth-lost-disk.md) | A node that lost its disk a fifth time in one night did not catch up in it |
| [core-K38-absent-dealer-stays-a-debtor](core-K38-absent-dealer-stays-a-debtor.md) | An honest bank that was down during an audit stayed a debtor until the roster changed |
| [core-books-of-waiting-nights-fill-the-disk](core-books-of-waiting-nights-fill-the-disk.md) | The books of waiting nights could fill a node's disk |
| [core-books-take-the-last-byte](core-books-take-the-last-byte.md) | A node took books up to its disk's last byte, and stopped |
| [core-books-took-the-reserve](core-books-took-the-reserve.md) | The books of waiting nights took the disk that the next night needed |
| [core-cheats-victim-stalled-after-lost-disks](core-cheats-victim-stalled-after-lost-disks.md) | A cheat's victim could stall if the other holders had been repaired |
| [core-contradicting-certificate-was-ignored](core-contradicting-certificate-was-ignored.md) | A node ignored a certificate that contradicted its own results |
| [core-lost-disks-use-up-repairs](core-lost-disks-use-up-repairs.md) | Disks lost in turn used up the ration of repairs |
| [core-more-than-t-lost-disks-stall-a-night](core-more-than-t-lost-disks-stall-a-night.md) | After more than t lost disks a night stood still, and the status gave the wrong reason |
| [core-no-room-for-the-first-sealed-night](core-no-room-for-the-first-sealed-night.md) | A node with room for one night never worked for a sealed night that its bank had not approved |
| [core-one-lost-disk-remakes-the-stock](core-one-lost-disk-remakes-the-stock.md) | One lost disk on narrow links had the finished stock thrown away, up to four times |
| [core-open-nights-slow-every-later-one](core-open-nights-slow-every-later-one.md) | Nights that one bank kept open slowed every later night |
| [core-own-figures-were-not-counted](core-own-figures-were-not-counted.md) | A bank's own figures for waiting nights could fill its disk |
| [core-repaired-shares-were-acked](core-repaired-shares-were-acked.md) | A cheat's victim acked its repaired shares, so the cheat went free, and the victim later halted |
| [core-second-night-fills-the-disk](core-second-night-fills-the-disk.md) | A second night filled a disk that had room for one |
| [core-slow-repair-remade-the-stock](core-slow-repair-remade-the-stock.md) | A restore on a narrow link could have the stock made several times |
| [core-terms-are-never-fetched-again](core-terms-are-never-fetched-again.md) | A node that once asked in vain for a member's terms never got them |
| [core-waiting-books-stall-another-night](core-waiting-books-stall-another-night.md) | The books of a waiting night stalled another that every bank had approved |
| [core-whole-gross-refused-large-bounds](core-whole-gross-refused-large-bounds.md) | Programs with a very large gross no longer compiled |
| [core-x2-4-filers-missed-the-cap-on-whole-proofs](core-x2-4-filers-missed-the-cap-on-whole-proofs.md) | A night with many filers among few banks needed three times the disk |
| [core-x2-5-whole-gross-refused-programs](core-x2-5-whole-gross-refused-programs.md) | The whole proof of a gross took some programs past the compiler's limits |
| [core-x7-4-admitted-plan-was-not-the-one-that-ran](core-x7-4-admitted-plan-was-not-the-one-that-ran.md) | Near the limit on positions, approval and the run compiled different plans |
| [dead-bank-held-up-the-switch](dead-bank-held-up-the-switch.md) | One dead bank held up an upgrade while any night was kept |
| [disks-1-fold-or-repair-waited-for-a-node-that-stood-aside](disks-1-fold-or-repair-waited-for-a-node-that-stood-aside.md) | A fold or a repair waited for a node that stood aside |
| [disks-3-corrections-together-got-no-receipts](disks-3-corrections-together-got-no-receipts.md) | Corrections that came together got no receipts on small disks |
| [disks-correction-beside-a-dead-member](disks-correction-beside-a-dead-member.md) | With a member down, a correction found no room on a disk of just the estimate |
| [disks-correction-that-broke-off-took-the-room](disks-correction-that-broke-off-took-the-room.md) | A correction that broke off took a small disk's room for the others |
| [disks-memory-of-long-books-beside-filers](disks-memory-of-long-books-beside-filers.md) | The estimate of memory was too low for long books beside filers |
| [dots-pass-the-limit-on-work](dots-pass-the-limit-on-work.md) | A loop of products of matrices passed the limit on work |
| [doubt-outlasts-a-wrong-clock](doubt-outlasts-a-wrong-clock.md) | A node that was restored with its clock a month ahead refused keyed corrections for a month |
| [early-key-cannot-repeat](early-key-cannot-repeat.md) | A job that once ran too early could not repeat the book that counted |
| [extension-seals-a-late-night](extension-seals-a-late-night.md) | A vote to extend a late night sealed it at once, and shut the voter out |
| [figures-in-columns-that-are-not-read](figures-in-columns-that-are-not-read.md) | A misnamed input, and a second table beside the first, were left out in silence |
| [file-token-tests-guesses](file-token-tests-guesses.md) | A token that may only `file` could find a sealed bid |
| [filers-1-repeat-files-next-night](filers-1-repeat-files-next-night.md) | A repeated `filer submit` filed its book in the next night |
| [filers-10-stuck-filers-hold-up-new-night](filers-10-stuck-filers-hold-up-new-night.md) | Filers that asked about a finished night held up the next night's receipts |
| [filers-11-never-files-again](filers-11-never-files-again.md) | On a thin link, or with a rotten packet, `filer submit` failed however often it was run |
| [filers-2-refusal-never-ends](filers-2-refusal-never-ends.md) | With one listener down, `filer submit` never learnt that its night was over |
| [filers-3-report-says-cured](filers-3-report-says-cured.md) | The report called a breach cured when the filer that held it had only missed the night |
| [filers-4-counted-book-refused](filers-4-counted-book-refused.md) | After a late correction, `filer submit` refused the book that counted |
| [filers-5-member-hides-late-night](filers-5-member-hides-late-night.md) | An honest member hid a late night, so the book counted in the next one |
| [filers-6-no-receipt-later](filers-6-no-receipt-later.md) | A filer whose book counted could not get its receipt later |
| [filers-7-cancelled-night-confirmed](filers-7-cancelled-night-confirmed.md) | `filer submit` said that a book counted after its night was cancelled |
| [filers-8-verify-ignores-pinned-roster](filers-8-verify-ignores-pinned-roster.md) | `filer verify` passed a receipt that the pinned roster never signed |
| [filers-9-waiting-roster-shuts-filers-out](filers-9-waiting-roster-shuts-filers-out.md) | While a change of roster waited for one night, another ran without its filers |
| [filers-failed-read-taken-for-absence](filers-failed-read-taken-for-absence.md) | A filer took a file that it could not read for one that was not there |
| [filers-held-night-blocks-agendas](filers-held-night-blocks-agendas.md) | A member that held another night signed no agenda |
| [filers-late-night-needs-its-name](filers-late-night-needs-its-name.md) | A filer must name a late night if another could be meant |
| [filers-missed-night-is-not-seen](filers-missed-night-is-not-seen.md) | A retry without a name filed a missed night's book in the next, if nights closed out of order or lapsed |
| [filers-missing-register-counts-as-read](filers-missing-register-counts-as-read.md) | A listener took an old result's register for read although its proposal was missing |
| [filers-no-agenda-leaves-no-trace](filers-no-agenda-leaves-no-trace.md) | A run that reached no quorum left no trace, and its retry filed in the next night |
| [filers-one-cancel-vote-hides-a-receipt](filers-one-cancel-vote-hides-a-receipt.md) | With one vote to cancel and one member down, a filer was told that it had no receipt yet |
| [filers-repeat-after-a-long-extension](filers-repeat-after-a-long-extension.md) | A book without a name went to the next night after a long extension, or after a run that left no trace |
| [filers-spool-fills-the-disk](filers-spool-fills-the-disk.md) | Honest filers' packets filled a member's disk, and stopped its node |
| [filers-spool-too-small-beside-open-nights](filers-spool-too-small-beside-open-nights.md) | With several nights open on a small disk, filers waited |
| [filers-timeout-not-kept-without-a-name](filers-timeout-not-kept-without-a-name.md) | `filer submit --timeout` was not kept without `--session` |
| [filers-upgrade-voids-old-receipts](filers-upgrade-voids-old-receipts.md) | After the upgrade no filer could verify a receipt of the third release, or repeat its book |
| [files-1-first-row-thousands](files-1-first-row-thousands.md) | An unquoted 1,234.50 in the first row was read as 1 |
| [files-10-sheets-exhaust-memory](files-10-sheets-exhaust-memory.md) | A workbook of 826 kB killed the node |
| [files-11-formula-zeros-count](files-11-formula-zeros-count.md) | Formulas that were never calculated counted as zeros |
| [files-12-rows-dropped-as-notices](files-12-rows-dropped-as-notices.md) | Rows with another separator were dropped as notices |
| [files-13-catalogue-loses-cells](files-13-catalogue-loses-cells.md) | A catalogue or register lost rows in silence |
| [files-14-open-quote-at-the-end](files-14-open-quote-at-the-end.md) | A quote that was not closed was taken at the end of a file |
| [files-15-where-hides-second-header](files-15-where-hides-second-header.md) | With `--where` a second header was skipped, and the rows below were misread |
| [files-16-dust-tips-rounding](files-16-dust-tips-rounding.md) | With `--round` a workbook's dust moved an amount by a cent |
| [files-17-ordinary-files-refused](files-17-ordinary-files-refused.md) | Eight ordinary files were refused |
| [files-18-grouped-workbook-quadratic](files-18-grouped-workbook-quadratic.md) | A grouped workbook took quadratic time |
| [files-19-name-value-row-is-zero](files-19-name-value-row-is-zero.md) | A single figure saved as `name,value` counted as zero |
| [files-2-lost-line-ends-nil-return](files-2-lost-line-ends-nil-return.md) | A book without line ends counted as a nil return |
| [files-20-refusal-quotes-amounts](files-20-refusal-quotes-amounts.md) | A refusal quoted amounts |
| [files-3-where-drops-same-day](files-3-where-drops-same-day.md) | `--where` dropped rows of the wanted day |
| [files-4-negate-flips-signed-shorts](files-4-negate-flips-signed-shorts.md) | `--negate` turned signed shorts into longs |
| [files-5-one-word-turns-off-sides](files-5-one-word-turns-off-sides.md) | One other word turned the check for sides off |
| [files-6-reversals-and-unknown-dates](files-6-reversals-and-unknown-dates.md) | One reversal in ten rows made shorts count as longs, and two dates were added up |
| [files-7-merged-amount-counts-twice](files-7-merged-amount-counts-twice.md) | A merged amount counted once for each row |
| [files-8-second-date-or-currency-column](files-8-second-date-or-currency-column.md) | A second column of dates or currencies defeated the comparisons |
| [files-9-copy-counts-twice](files-9-copy-counts-twice.md) | A copy of a file counted twice unless its bytes were the same |
| [files-adjoining-tables-left-out](files-adjoining-tables-left-out.md) | An adjoining table, a second table beside a catalogue and a misnamed input were left out |
| [files-blank-beside-longs](files-blank-beside-longs.md) | A ledger that marks only its longs was added up as all long |
| [files-catalogue-with-a-log-was-refused](files-catalogue-with-a-log-was-refused.md) | `check` refused a catalogue with a log of changes, and its advice did not work |
| [files-class-turned-off-sides](files-class-turned-off-sides.md) | A name with `class` and one third value turned off the check for sides |
| [files-dated-sheet-taken-for-a-log](files-dated-sheet-taken-for-a-log.md) | A catalogue's further sheet was left out if its labels were dates |
| [files-doubted-rows-were-dropped](files-doubted-rows-were-dropped.md) | `--where` and `--footer skip` dropped rows that may belong |
| [files-false-flag-counts-as-long](files-false-flag-counts-as-long.md) | A book with `is_long` false in every row was added up as long |
| [files-formats-and-control-lines-were-passed-over](files-formats-and-control-lines-were-passed-over.md) | A label's format, a misspelled control line and a text's encoding were misread |
| [files-further-sheets-still-dropped](files-further-sheets-still-dropped.md) | A second sheet was left out if its cells were numbers or joined, or its amounts were formulas |
| [files-grouped-number-set-aside](files-grouped-number-set-aside.md) | `--unknown set-aside` took `1,001` and `+1001` for new cells |
| [files-id-hid-dates](files-id-hid-dates.md) | `id` in a date's name turned off the check for dates |
| [files-lakhs-zeros-and-long-ids](files-lakhs-zeros-and-long-ids.md) | A number in lakhs, a subtotal after a zero and a long id slipped past the new checks |
| [files-lenient-totals-dropped-rows](files-lenient-totals-dropped-rows.md) | A fix for sound totals dropped a hedge, and added euros to dollars |
| [files-merged-group-limit-lost](files-merged-group-limit-lost.md) | A group's limit was lost with a row that was left out, and a breach certified as none |
| [files-more-flags-and-double-negation](files-more-flags-and-double-negation.md) | Shorts counted as longs under more names, and `--negate` could make both sides negative |
| [files-narrowed-rules-let-wrong-sums-in](files-narrowed-rules-let-wrong-sums-in.md) | Rules that were narrowed to refuse less let shorts, two days and two currencies in again |
| [files-nil-return-with-a-numbered-name](files-nil-return-with-a-numbered-name.md) | A nil return was refused for a column named `dv01_usd` |
| [files-page-missed-a-cancelled-night](files-page-missed-a-cancelled-night.md) | The page stayed green where the bank had voted to cancel, and judged the last night by its prefix |
| [files-pence-were-added-to-pounds](files-pence-were-added-to-pounds.md) | `GBp` was added to `GBP` |
| [files-plain-books-were-refused](files-plain-books-were-refused.md) | The new checks refused plain books |
| [files-python-changed-exact-values](files-python-changed-exact-values.md) | Python changed an exact float32, and a moment in another zone picked the wrong day |
| [files-respelled-number-set-aside](files-respelled-number-set-aside.md) | `--unknown set-aside` left out the known cell 1001 as `1001.0` |
| [files-round-hid-subtotals](files-round-hid-subtotals.md) | With `--round`, a subtotal was added to its rows |
| [files-sheet-with-a-group-column-was-dropped](files-sheet-with-a-group-column-was-dropped.md) | A further sheet was dropped if it had a column `group`, or began in column B |
| [files-small-book-aborted-the-node](files-small-book-aborted-the-node.md) | A small book aborted the node |
| [files-spacers-indexes-and-flags-refused](files-spacers-indexes-and-flags-refused.md) | A spacer column, an index of two columns and a sound flag were refused |
| [files-split-check-refused-sound-books](files-split-check-refused-sound-books.md) | The check for split numbers refused sound books on some nights |
| [files-split-number-fills-an-omitted-column](files-split-number-fills-an-omitted-column.md) | An unquoted 1,234.50 was read as 1 if its row left out a last column |
| [files-tables-total-became-a-label](files-tables-total-became-a-label.md) | A public table's row of totals became one more label |
| [files-third-pass-of-sides-and-subtotals](files-third-pass-of-sides-and-subtotals.md) | More shorts counted as longs, and the last fixes misread or refused some files |
| [files-tied-subtotal-in-remarks](files-tied-subtotal-in-remarks.md) | A subtotal with a blank remark was added if one trade had a blank remark too |
| [files-two-reporting-currencies](files-two-reporting-currencies.md) | Amounts in two reporting currencies were added |
| [files-unmarked-subtotal-added](files-unmarked-subtotal-added.md) | A subtotal without any mark was added |
| [files-usual-subtotals-were-added](files-usual-subtotals-were-added.md) | The usual layouts of subtotals were still added |
| [files-w3-8-saving-again-spoiled-a-folder](files-w3-8-saving-again-spoiled-a-folder.md) | Saving a discarded result again made its saved folder fail `verify` |
| [files-where-drops-named-zones](files-where-drops-named-zones.md) | `--where` dropped the wanted moment if one zone was spelled `UTC` |
| [files-where-drops-other-zones](files-where-drops-other-zones.md) | `--where` dropped rows of the wanted moment in another zone, or of a day that it could not read |
| [files-where-midnight-kept-every-snapshot](files-where-midnight-kept-every-snapshot.md) | `--where` with a time of midnight kept every snapshot of the day |
| [files-where-took-codes-for-dates](files-where-took-codes-for-dates.md) | `--where` took codes for dates, and `2.0` for `2` |
| [files-x6-3-odd-id-vouched-for-a-split-amount](files-x6-3-odd-id-vouched-for-a-split-amount.md) | An unquoted 1,900.50 was read as 1 again, if its row's id was a word or blank |
| [files-x6-4-dates-passed-for-zones](files-x6-4-dates-passed-for-zones.md) | A date after the clock passed for a zone, and a hedge's cell for a second table |
| [files-x8-ids-comments-and-offsets](files-x8-ids-comments-and-offsets.md) | A piece of an amount passed for an id, a comment refused its row, and `GMT-8` gave the year |
| [files-zone-was-its-first-word](files-zone-was-its-first-word.md) | `--where` still dropped the wanted moment if two zones began alike |
| [fine-bins-get-no-warning](fine-bins-get-no-warning.md) | Approval gave no warning for fine bins, or a `when` with one holder |
| [first-try-without-a-sound-note](first-try-without-a-sound-note.md) | Without a writable home, or after the clock went back, a draft's retry undid its correction |
| [follower-takes-a-side-runs-job](follower-takes-a-side-runs-job.md) | A new follower took a side run's program |
| [full-session-gives-unlimited-guesses](full-session-gives-unlimited-guesses.md) | A session with 64 submissions gave a `file` token unlimited guesses at the book |
| [held-session-hides-lost-shares](held-session-hides-lost-shares.md) | A wiped node that held a session said that it had caught up |
| [holiday-put-back-is-lost](holiday-put-back-is-lost.md) | A holiday that was put back in an outage was lost |
| [holidays-at-once-are-said-to-fail](holidays-at-once-are-said-to-fail.md) | Of changes of holidays at once, all but the last were said to have failed |
| [holidays-at-once](holidays-at-once.md) | Of two changes of holidays at once, one was lost |
| [holidays-refused-after-the-followed-member-left](holidays-refused-after-the-followed-member-left.md) | An order's holidays could not be changed once the followed member had left |
| [holidays-z2-5-cr-line-ends](holidays-z2-5-cr-line-ends.md) | A file of holidays with CR line ends kept only its first date |
| [interrupted-night-lets-one-member-undo](interrupted-night-lets-one-member-undo.md) | After an upgrade in mid-night, one member took the followers back to an older grouping |
| [keyed-submit-needs-proc](keyed-submit-needs-proc.md) | A keyed `submit` failed where `/proc/uptime` could not be read |
| [keyless-correction-refused-after-a-restore](keyless-correction-refused-after-a-restore.md) | After a restore, a draft that had waited shut out its correction, though neither had a key |
| [keys-read-only-keys-stop-the-node](keys-read-only-keys-stop-the-node.md) | With a read-only `keys/`, a rotation ended the node at every start |
| [keys-renamed-key-is-never-erased](keys-renamed-key-is-never-erased.md) | A retired key was never erased if its file had another name |
| [keys-retired-key-serves-again](keys-retired-key-serves-again.md) | With `key_command`, `rotate-key` put a retired key back into service |
| [keys-store-outage-ends-the-node](keys-store-outage-ends-the-node.md) | An outage of the secret store ended a running node that held the key it needed |
| [lab-founding-taken-for-a-stall](lab-founding-taken-for-a-stall.md) | The lab took a slow founding for a stall |
| [lab-wan-bursts-after-a-stall](lab-wan-bursts-after-a-stall.md) | The lab's WAN turned a stall into a burst |
| [leavers-cancelled-name-forgotten](leavers-cancelled-name-forgotten.md) | A night that was cancelled under 0.1.0 could run after the upgrade |
| [leavers-damage-never-mended](leavers-damage-never-mended.md) | A bank that had left never fetched a damaged result again |
| [leavers-damage-went-unsaid](leavers-damage-went-unsaid.md) | A damaged report, damaged results and unreadable tokens went unsaid |
| [leavers-no-receipt-back](leavers-no-receipt-back.md) | A bank that had left got no receipt back after a lost disk |
| [leavers-upgrade-never-ended](leavers-upgrade-never-ended.md) | A removed bank that had missed two rosters kept its book and its shares after an upgrade |
| [liars-1-filers-starved-by-stock](liars-1-filers-starved-by-stock.md) | After a large stock no filer got a receipt, and its book was left out |
| [net-one-address-had-no-patient-dial](net-one-address-had-no-patient-dial.md) | Of a name with two addresses, one never got a patient dial |
| [net-rate-tests-under-load](net-rate-tests-under-load.md) | The tests of rates failed on a busy machine |
| [net-K39-narrow-uplink-overshot](net-K39-narrow-uplink-overshot.md) | A narrow uplink's budget sometimes stayed too high, or leapt far past it |
| [net-K42-thin-night-lost-a-fifth](net-K42-thin-night-lost-a-fifth.md) | A night on 10 Mbit/s uplinks lost 22% of its packets |
| [net-loose-frame-voids-a-transfer](net-loose-frame-voids-a-transfer.md) | One lost probe could make a whole urgent message be sent again |
| [net-twins-that-take-turns-are-not-told](net-twins-that-take-turns-are-not-told.md) | Two nodes with one key took a quiet link in turn, and neither was told |
| [new-command-beside-an-old-node](new-command-beside-an-old-node.md) | Beside an older node, `status` said "missing field needs_key" |
| [new-long-tables-lost-the-order](new-long-tables-lost-the-order.md) | A disk that was lost while an order's long tables changed took the confirmed order with it |
| [old-backup-overwrites-the-roster](old-backup-overwrites-the-roster.md) | An old backup overwrote the folder's roster, and the node never caught up |
| [old-backup-resumes-a-withdrawn-night](old-backup-resumes-a-withdrawn-night.md) | A backup of the old release, restored after the upgrade, took part in a night that the bank had cancelled |
| [old-report-keeps-a-wrong-cure](old-report-keeps-a-wrong-cure.md) | A report of 0.2.0 still called another series' breach cured |
| [one-cut-off-a-day-goes-back-a-catalogue](one-cut-off-a-day-goes-back-a-catalogue.md) | When several cut-offs a day became one, the morning was last night |
| [open-K16-lost-disk-loses-receipts](open-K16-lost-disk-loses-receipts.md) | A lost disk lost the bank's receipts, the proofs of its books and its positions in past reports |
| [outage-used-up-a-readers-patience](outage-used-up-a-readers-patience.md) | An outage used up a reader's patience |
| [python-rows-were-read-unlike-frames](python-rows-were-read-unlike-frames.md) | Python's rows were read unlike the same frame |
| [query-read-nights-in-the-order-of-opening](query-read-nights-in-the-order-of-opening.md) | A query read nights in the order of their opening |
| [reader-stopped-waiting-at-a-new-order](reader-stopped-waiting-at-a-new-order.md) | Setting an order again made its reader take the night before |
| [reader-kept-its-approval-of-an-older-night](reader-kept-its-approval-of-an-older-night.md) | A reader opened on the night before, by approvals that had gone stale |
| [reader-took-nights-by-their-names](reader-took-nights-by-their-names.md) | A reader took the morning's night, or tomorrow's |
| [resent-book-lost-its-layout-with-new-terms](resent-book-lost-its-layout-with-new-terms.md) | A change of terms had a waiting job's book read with tomorrow's layout |
| [restarted-member-drowned-in-parcels](restarted-member-drowned-in-parcels.md) | A restarted member drowned in parcels that it had asked for too often |
| [retry-in-a-new-folder-took-the-next-night](retry-in-a-new-folder-took-the-next-night.md) | A daily job's retry in a new `--out` filed into the next night |
| [rosters-absent-node-lengthens-a-held-night](rosters-absent-node-lengthens-a-held-night.md) | A node that is down when a held night opens takes its downtime for time that the night was held |
| [rosters-change-drops-very-many-nights](rosters-change-drops-very-many-nights.md) | A change of roster that dropped over 32 nights lost the oldest approvals and votes |
| [change-waits-for-an-absent-member](change-waits-for-an-absent-member.md) | A change of roster can need an absent member, although n−t have approved it |
| [open-clients-K21-file-token-finds-gross](open-clients-K21-file-token-finds-gross.md) | A token that may only `file` finds the size of last night's gross |
| [open-fifth-loss-of-stock](open-fifth-loss-of-stock.md) | A fifth loss of stock or of filers' data in one night is not made good |
| [open-file-token-cannot-repeat-its-book](open-file-token-cannot-repeat-its-book.md) | A `file` token's repeat of the book that counted was refused |
| [open-filers-6-too-few-members-remain](open-filers-6-too-few-members-remain.md) | A filer gets no receipt from a member that has joined since, or once at most t of its night's members remain |
| [open-filers-K55-stalled-folds](open-filers-K55-stalled-folds.md) | Stalled folds can cost a filer the cut-off |
| [open-filers-K36-cheats-delay-filers](open-filers-K36-cheats-delay-filers.md) | Registered filers that cheat together delay an honest one at a listener |
| [open-files-that-look-sound](open-files-that-look-sound.md) | Some faulty files are the same as sound ones |
| [open-founding-needs-a-timely-network](open-founding-needs-a-timely-network.md) | A network that works against a founding can hold it up |
| [open-job-that-met-no-node](open-job-that-met-no-node.md) | A keyed job that met a stopped node undid a correction when it ran again |
| [open-keys-that-leave-no-trace](open-keys-that-leave-no-trace.md) | A draft's retry replaced its correction if a lost disk left no trace of its key |
| [open-last-holder-holds-results-back](open-last-holder-holds-results-back.md) | A bank gets no newer result while the only holder of an older one is down |
| [late-nights-put-a-change-off](late-nights-put-a-change-off.md) | Nights that each lack their books until the next one's cut-off put a change of roster off |
| [open-liars-lower-a-budget](open-liars-lower-a-budget.md) | Open: t liars beside one narrow peer can lower an honest node's uplink budget |
| [open-liars-slow-a-night](open-liars-slow-a-night.md) | Liars can slow a night |
| [open-night-beside-acked-books](open-night-beside-acked-books.md) | A night can wait behind one whose receipts needed a small disk |
| [open-nights-with-few-books-pile-up](open-nights-with-few-books-pile-up.md) | Nothing limits the nights that stay open with a few books |
| [open-no-change-between-stalls](open-no-change-between-stalls.md) | A node that never runs for a second between stalls takes no change |
| [rosters-old-name-with-few-witnesses](rosters-old-name-with-few-witnesses.md) | A name from before 0.3.0 can be used again if t or fewer members know it |
| [open-order-restored-before-the-upgrade](open-order-restored-before-the-upgrade.md) | An order that was restored before the upgrade passed for the bank's newest |
| [open-pauses-in-every-layer](open-pauses-in-every-layer.md) | A pause in every layer adds 44% to the time after the cut-off |
| [open-port-taken-from-a-browser](open-port-taken-from-a-browser.md) | A browser or Prometheus sends its token to whoever has a stopped node's port |
| [open-restored-folder-revives-tokens](open-restored-folder-revives-tokens.md) | Restoring a whole folder brings back the tokens that were revoked since the backup |
| [open-slip-of-units](open-slip-of-units.md) | A book in the wrong units is not always refused |
| [open-slow-cold-night](open-slow-cold-night.md) | A long cold night on very slow links misses the simulator's limit |
| [operator-1-slow-fetch-gives-up-results](operator-1-slow-fetch-gives-up-results.md) | A restored node gave up every old result if one took over a minute to fetch |
| [operator-10-interrupted-receipt](operator-10-interrupted-receipt.md) | `receipt` no longer gave the receipt of a night that an upgrade interrupted |
| [operator-11-doctor-misses-loose-permissions](operator-11-doctor-misses-loose-permissions.md) | `doctor` passed a folder that all users may write |
| [operator-12-lost-result-blocks-later-reports](operator-12-lost-result-blocks-later-reports.md) | A damaged result that no peer kept blocked the next night's report |
| [operator-13-going-back-leaves-figures](operator-13-going-back-leaves-figures.md) | Going back left the open night's book on the disk |
| [operator-14-crash-in-discard-keeps-tables](operator-14-crash-in-discard-keeps-tables.md) | A crash in the middle of a discard kept the result on disk for ever |
| [operator-15-one-stat-error-loses-tokens](operator-15-one-stat-error-loses-tokens.md) | One I/O error made `token new` erase all other named tokens |
| [operator-16-drifting-clock-is-trusted](operator-16-drifting-clock-is-trusted.md) | A clock that drifted was never noticed while the links stayed up |
| [operator-17-failed-sync-then-restart](operator-17-failed-sync-then-restart.md) | After a failed sync and a restart, a clean reboot left the archive damaged |
| [operator-2-late-upgrader-locked-out](operator-2-late-upgrader-locked-out.md) | A bank that upgraded after the others was locked out of tonight's session |
| [operator-3-wrong-private-output-after-upgrade](operator-3-wrong-private-output-after-upgrade.md) | A private output of the second release could be unpadded wrongly, every time |
| [operator-4-key-command-restore](operator-4-key-command-restore.md) | A node with `key_command` did not start from the documented backup |
| [operator-5-audit-line-after-full-disk](operator-5-audit-line-after-full-disk.md) | After a full disk, the next change was missing from the audit log |
| [operator-7-one-stat-error-loses-receipts](operator-7-one-stat-error-loses-receipts.md) | One I/O error during the upgrade lost the bank's receipts and open figures |
| [operator-8-one-gap-hides-older-results](operator-8-one-gap-hides-older-results.md) | A member that lacked one result was taken to have discarded all before it |
| [operator-9-private-table-silently-empty](operator-9-private-table-silently-empty.md) | A private table that could not be unpadded was served as a valid, empty one |
| [operator-K25-sessions-together-fill-the-disk](operator-K25-sessions-together-fill-the-disk.md) | Sessions that each fit a node's disk together stopped it at every start |
| [operator-K38-one-twin-is-never-told](operator-K38-one-twin-is-never-told.md) | Of two nodes with one key, one was never told |
| [operator-K5-result-not-inherited](operator-K5-result-not-inherited.md) | After an upgrade one bank had a night's certified result, and the others had none |
| [operator-K6-two-rosters-after-upgrade](operator-K6-two-rosters-after-upgrade.md) | Two rosters served after an upgrade |
| [operator-empty-archive-passes-for-new](operator-empty-archive-passes-for-new.md) | An empty `data/archive` passed for a new one |
| [order-approves-dropped-nights-again](order-approves-dropped-nights-again.md) | With over 16 nights waiting, an order approved the dropped ones again and again |
| [order-cleared-before-the-upgrade-revives](order-cleared-before-the-upgrade-revives.md) | A restore after the upgrade revived an order that the bank had cleared before it |
| [order-log-first-version](order-log-first-version.md) | The log's list of orders stopped good orders, and let an outdated one act |
| [orders-dated-retry-undoes-a-later-change](orders-dated-retry-undoes-a-later-change.md) | The retry of a `schedule clear` without a prefix, or of a change of holidays, undid a later change |
| [orders-refusal-does-not-say-unsaved](orders-refusal-does-not-say-unsaved.md) | `schedule set` at a joining node did not say that it had saved nothing |
| [orders-y1-1-manual-said-an-order-was-saved](orders-y1-1-manual-said-an-order-was-saved.md) | The manual said that an order is saved which a joining node refuses |
| [outdated-table-fails-schedule-list](outdated-table-fails-schedule-list.md) | An order with an outdated table over `bank` made `schedule list` fail |
| [own-retry-undoes-a-later-word](own-retry-undoes-a-later-word.md) | A command's own retry undid the `approve` or `cancel` that followed it |
| [page-1-status-page-shows-false-green](page-1-status-page-shows-false-green.md) | The status page showed false green |
| [page-z2-3-far-cut-off-froze-the-page](page-z2-3-far-cut-off-froze-the-page.md) | One bank's cut-off in the wrong unit froze the others' status pages |
| [pause-uses-up-a-tokens-guesses](pause-uses-up-a-tokens-guesses.md) | A `file` token was told of refusals that never were |
| [paused-node-lets-the-draft-win](paused-node-lets-the-draft-win.md) | After a pause of the node, a draft beat the correction that was sent seconds later |
| [posted-job-takes-negative-limits](posted-job-takes-negative-limits.md) | A posted clearing job could have a negative limit |
| [programs-1-program-without-input-kills-every-node](programs-1-program-without-input-kills-every-node.md) | A program without an input killed every node, at every start |
| [programs-2-compile-exhausts-memory](programs-2-compile-exhausts-memory.md) | Previewing a job that was too large killed the node |
| [programs-3-slow-compile-blocks-books](programs-3-slow-compile-blocks-books.md) | Two previews of a slow program stopped a node from taking books |
| [programs-4-json-result-has-a-key-twice](programs-4-json-result-has-a-key-twice.md) | A result's JSON rows could have one key twice |
| [programs-5-followed-member-kills-every-node](programs-5-followed-member-kills-every-node.md) | An undeclared parameter in a followed member's job killed its followers, or falsified their reports |
| [programs-6-proposer-relabels-the-banks](programs-6-proposer-relabels-the-banks.md) | A proposer could relabel the banks |
| [programs-7-twice-listed-cell-hides-a-breach](programs-7-twice-listed-cell-hides-a-breach.md) | A cell that was listed twice passed for the same terms, and hid a breach |
| [programs-8-report-calls-a-hidden-breach-cured](programs-8-report-calls-a-hidden-breach-cured.md) | The report took a suppressed alert for no breach |
| [programs-z2-1-map-hid-one-holder](programs-z2-1-map-hid-one-holder.md) | A condition that one bank could meet got no warning if it counted through a map |
| [python-order-set-before-its-warning](python-order-set-before-its-warning.md) | Python's `set_schedule` raised a warning after it had set the order |
| [python-respells-values](python-respells-values.md) | Python changed identifiers, and spelled options otherwise than the frame |
| [python-x8-4-overlapping-runs-lost-the-note](python-x8-4-overlapping-runs-lost-the-note.md) | Python refused one of two overlapping runs of a keyed job |
| [python-z2-4-midnight-lost-its-zone](python-z2-4-midnight-lost-its-zone.md) | Python dropped the zone of a moment that is local midnight |
| [receipts-x3-3-restarts-dropped-the-copies](receipts-x3-3-restarts-dropped-the-copies.md) | A rolling restart dropped every copy of a dead bank's receipt |
| [record-1-restores-in-turn-split-the-order](record-1-restores-in-turn-split-the-order.md) | Restores in turn split the log's order, and a receipted book was lost |
| [record-10-roster-change-voids-receipts](record-10-roster-change-voids-receipts.md) | A key rotation voided the receipts of a night that was seconds late |
| [record-11-flipped-bit-undoes-commit](record-11-flipped-bit-undoes-commit.md) | One flipped bit after a crash, and the node started without what it had acknowledged |
| [record-12-old-result-after-a-newer-one](record-12-old-result-after-a-newer-one.md) | After a change of roster a bank got an old result after a newer one, or never |
| [record-13-cancelled-name-reopens](record-13-cancelled-name-reopens.md) | A cancelled name opened again under the next roster, and got a result |
| [record-15-backup-revives-withdrawn-approval](record-15-backup-revives-withdrawn-approval.md) | A restored backup cast a withdrawn approval again, and the withdrawn book counted |
| [record-16-lagging-listener-called-unsound](record-16-lagging-listener-called-unsound.md) | A filer exited 6 because one honest member had yet to follow a change of roster |
| [record-17-false-twin-alarm](record-17-false-twin-alarm.md) | A node that restarted while a peer was paused was told that another node uses its key |
| [record-2-result-and-abandonment](record-2-result-and-abandonment.md) | Two unnoticed restores gave one night both a result and an abandonment |
| [record-5-forgotten-draft-wins](record-5-forgotten-draft-wins.md) | After a restore, a forgotten draft replaced the book that followed it |
| [record-6-book-denied-for-a-moment](record-6-book-denied-for-a-moment.md) | A node that missed the end of a night denied for a moment that its book counted |
| [record-7-roster-change-drops-votes](record-7-roster-change-drops-votes.md) | A change of roster dropped the votes to extend, cut off or cancel a night |
| [record-9-retry-after-lost-disk](record-9-retry-after-lost-disk.md) | After a lost disk, a retried draft undid a receipted correction |
| [rejoiner-takes-its-old-night-for-last](rejoiner-takes-its-old-night-for-last.md) | A bank that had rejoined took a night of its first membership for last night |
| [report-z2-7-side-job-saved-an-empty-report](report-z2-7-side-job-saved-an-empty-report.md) | After another program's session, `report --out` saved an empty report |
| [reports-w2-7-alert-of-another-type](reports-w2-7-alert-of-another-type.md) | The summary said "0 raised" for an alert that was 1.00, or a count |
| [rerun-files-a-backups-draft](rerun-files-a-backups-draft.md) | `approve --from` filed a corrected draft from a backup that never caught up |
| [rerun-is-compared-with-its-own-night](rerun-is-compared-with-its-own-night.md) | A rerun's report compared it with its own night |
| [restore-of-a-leavers-data](restore-of-a-leavers-data.md) | A node served the private outputs of a bank that had left, from that bank's `data/` |
| [restored-follower-takes-its-replaced-job](restored-follower-takes-its-replaced-job.md) | A restored follower that gave no job got the one that it had replaced |
| [restored-node-answers-from-its-backup](restored-node-answers-from-its-backup.md) | A restored node gave an old night as `latest`, and a corrected draft as accepted |
| [restored-order-brings-back-its-level](restored-order-brings-back-its-level.md) | An order that was restored before the upgrade brought back its old level of disclosure |
| [restored-order-brings-old-limits-back](restored-order-brings-old-limits-back.md) | A restored order brought old limits back |
| [restored-order-heeds-an-old-catalogue](restored-order-heeds-an-old-catalogue.md) | A restored order still brought an old limit back, in three ways |
| [restored-order-overrules-an-approval-by-hand](restored-order-overrules-an-approval-by-hand.md) | After a restore, an order cast again an approval that the bank had replaced by hand |
| [results-keyless-result-cannot-be-saved](results-keyless-result-cannot-be-saved.md) | Without the key of its day, `result --out` saved nothing of a night |
| [retry-of-an-order-undoes-a-clear](retry-of-an-order-undoes-a-clear.md) | The retry of a `schedule set` undid a later `clear` |
| [retry-undoes-a-clear-across-a-restart](retry-undoes-a-clear-across-a-restart.md) | After a restart, the retry of an order undid a later `clear` |
| [retry-vouches-for-an-old-file](retry-vouches-for-an-old-file.md) | A command's own retry made a follower's old file vouch |
| [roster-change-drops-open-nights](roster-change-drops-open-nights.md) | A change of roster dropped open nights if more than 16 were open |
| [rosters-1-bank-table-shifts](rosters-1-bank-table-shifts.md) | After a member was replaced, a table over `bank` gave each bank another bank's row |
| [rosters-10-newcomer-splits-the-night](rosters-10-newcomer-splits-the-night.md) | A newcomer fell back on its own file, and the night never opened |
| [rosters-11-late-renewal-overrides-newer-word](rosters-11-late-renewal-overrides-newer-word.md) | After a change of roster, a late renewal overrode what the bank had said since |
| [rosters-12-cancelled-night-resets-the-baseline](rosters-12-cancelled-night-resets-the-baseline.md) | After a cancelled night, one member could take the followers back to an older grouping |
| [rosters-12-five-smaller-ones](rosters-12-five-smaller-ones.md) | Five smaller faults of rosters and timetables |
| [rosters-13-orders-run-a-night-twice](rosters-13-orders-run-a-night-twice.md) | Standing orders ran one night twice across a change of roster |
| [rosters-14-chosen-roster-skips-nights](rosters-14-chosen-roster-skips-nights.md) | A night was skipped if a chosen roster was still waiting at its cut-off |
| [rosters-2-name-with-a-result-runs-again](rosters-2-name-with-a-result-runs-again.md) | A name that had a result ran again, and the second result hid the first |
| [rosters-4-one-dead-stayer-ends-the-consortium](rosters-4-one-dead-stayer-ends-the-consortium.md) | One dead member ended the consortium for good, if few members stayed |
| [rosters-5-last-quarter-falls-back](rosters-5-last-quarter-falls-back.md) | An order took its own approval in flight for a split |
| [rosters-6-extend-then-approve-gives-up](rosters-6-extend-then-approve-gives-up.md) | A bank that had just voted to extend a night gave it up at once |
| [rosters-7-newcomer-keeps-a-dropped-roster](rosters-7-newcomer-keeps-a-dropped-roster.md) | A newcomer was silently put back on a roster that had been dropped |
| [rosters-8-cutoff-outlives-cancel](rosters-8-cutoff-outlives-cancel.md) | A `cutoff` for terms that never opened sealed the next session of that name |
| [rosters-9-leaver-loses-its-last-result](rosters-9-leaver-loses-its-last-result.md) | A bank that left could not read the night that the change had waited for |
| [rosters-K30-overlapping-nights-starve-a-change](rosters-K30-overlapping-nights-starve-a-change.md) | Overlapping nights put a change of roster off until its approvals lapsed |
| [rosters-absentee-loses-results-in-steps](rosters-absentee-loses-results-in-steps.md) | A bank that was away for several changes got an old result after a newer one, or never |
| [rosters-backup-before-upgrade-ignores-history](rosters-backup-before-upgrade-ignores-history.md) | A backup from before the upgrade did not follow the folder's history |
| [rosters-few-old-members-caught-up-early](rosters-few-old-members-caught-up-early.md) | With few old members left, a node said `caught-up` before its old receipts were back |
| [rosters-filer-puts-a-change-off](rosters-filer-puts-a-change-off.md) | One filer put a change of roster off from night to night |
| [rosters-held-night-is-not-seen-as-late](rosters-held-night-is-not-seen-as-late.md) | A held night lost its five minutes if its cut-off came while it got its time back |
| [rosters-held-night-shuts-a-bank-out](rosters-held-night-shuts-a-bank-out.md) | A night that a change of roster had held back was sealed without a bank that submitted in time |
| [rosters-held-night-shuts-filers-out](rosters-held-night-shuts-filers-out.md) | A night that a change of roster held back ran without its filers |
| [rosters-leaver-fails-doctor](rosters-leaver-fails-doctor.md) | A leaver's `doctor` called its folder unsound |
| [rosters-leaver-keeps-its-book](rosters-leaver-keeps-its-book.md) | A bank that left kept its book of a night that never ran |
| [rosters-leavers-that-got-no-results](rosters-leavers-that-got-no-results.md) | Some banks that had left still got no results, or waited for them for ever |
| [rosters-lost-disk-loses-old-receipts](rosters-lost-disk-loses-old-receipts.md) | A lost disk lost the bank's receipts of earlier rosters |
| [rosters-moved-members-pass-for-stayers](rosters-moved-members-pass-for-stayers.md) | Members that moved to new folders passed for stayers, and one dead member ended the consortium |
| [rosters-recalled-name-opens](rosters-recalled-name-opens.md) | The ledger let a recalled name open |
| [rosters-rejoined-old-node-waited-for-a-retired-member](rosters-rejoined-old-node-waited-for-a-retired-member.md) | The old node of a bank that joined again caught up for ever once another old member had retired |
| [rosters-removed-while-away](rosters-removed-while-away.md) | A bank that was removed while it was away could not fetch its last results |
| [rosters-restart-lengthens-a-held-night](rosters-restart-lengthens-a-held-night.md) | A restart began a held night's wait again, and counted the downtime as time that the night was held |
| [rosters-restore-after-two-rotations-has-left](rosters-restore-after-two-rotations-has-left.md) | A member that restored a backup from before two rotations said that it had left |
| [rosters-restore-takes-foreign-data](rosters-restore-takes-foreign-data.md) | After a change of roster, a node served another bank's `data/`, or erased a backup's receipts |
| [rosters-two-charters](rosters-two-charters.md) | Restores in turn gave a pending roster two charters |
| [rosters-upgraded-leaver-has-a-broken-history](rosters-upgraded-leaver-has-a-broken-history.md) | A bank that had left and upgraded kept an unproven term in its history |
| [rosters-w1-2-leaver-was-always-catching-up](rosters-w1-2-leaver-was-always-catching-up.md) | A bank that had left was told for ever to try again |
| [saving-replaces-the-log](saving-replaces-the-log.md) | Saving to `/dev/stdout` replaced the log that a job appended to |
| [schedule-clear-waited-for-the-log](schedule-clear-waited-for-the-log.md) | In an outage, `schedule clear` waited 20 s for each `schedule set` before it |
| [screens-waited-for-their-stock](screens-waited-for-their-stock.md) | A register of another shape waited for stock after the cut-off |
| [second-rerun-is-compared-with-the-first](second-rerun-is-compared-with-the-first.md) | The second rerun of a cancelled night was compared with the first |
| [sheet-under-a-title-left-out](sheet-under-a-title-left-out.md) | A table that went on in a second sheet under a title lost those rows |
| [shorter-lead-hides-last-night](shorter-lead-hides-last-night.md) | A shorter lead hid last night, and one member undid a regrouping |
| [show-calls-a-dead-order-effective](show-calls-a-dead-order-effective.md) | After a restore, `schedule show` said that a replaced order takes effect |
| [side-session-sends-followers-to-their-first-file](side-session-sends-followers-to-their-first-file.md) | A session of another program sent the followers back to their first catalogue |
| [sim-restores-did-not-fit-the-limit](sim-restores-did-not-fit-the-limit.md) | Two seeds of the simulator's restores could not end within its limit |
| [slow-log-shut-a-bank-out](slow-log-shut-a-bank-out.md) | A member with a slow log was shut out while the log was busy, and called itself caught up |
| [slow-preview-blocks-schedule-set](slow-preview-blocks-schedule-set.md) | A reader's slow preview kept `schedule set` waiting |
| [staging-passed-over-open-nights](staging-passed-over-open-nights.md) | Staging did not weigh a night that was approved by hand |
| [stale-approval-lets-one-member-undo](stale-approval-lets-one-member-undo.md) | A follower took its own approval for the terms of a cancelled night |
| [stalls-sink-the-budget](stalls-sink-the-budget.md) | Short stalls of a host sank its budget, and its peers' caps |
| [status-quotes-limits](status-quotes-limits.md) | The status quoted a proposal's cells and limits to a token without rights |
| [status-says-more-than-it-knows](status-says-more-than-it-knows.md) | The status named an old result as the last, and showed no votes to cancel |
| [stopped-approval-overtakes-cancel](stopped-approval-overtakes-cancel.md) | An `approve` that was stopped with Ctrl-C undid the `cancel` that followed it |
| [strangers-token-list-is-believed](strangers-token-list-is-believed.md) | A list of tokens that another user had put in the folder was believed |
| [submit-waits-past-its-limit](submit-waits-past-its-limit.md) | On a node that hangs, `submit` waited for twice its limit |
| [subtotal-row-added](subtotal-row-added.md) | A subtotal that repeated its cell was added |
| [suffix-reads-as-a-time](suffix-reads-as-a-time.md) | A side run whose suffix read as a time became last night |
| [summary-warnings-stop-no-approval](summary-warnings-stop-no-approval.md) | `unless_warned` approved a program whose summary had warnings |
| [test-approved-before-the-offer-came](test-approved-before-the-offer-came.md) | A test approved a past night at a bank that had not heard of it |
| [test-read-half-of-a-prompt](test-read-half-of-a-prompt.md) | A test read half of a prompt, so CI refused a hand-in |
| [test-run-never-had-the-true-size](test-run-never-had-the-true-size.md) | An upgrade's test run never tried a long night at its true size |
| [tests-expiry-waited-for-the-newest-only](tests-expiry-waited-for-the-newest-only.md) | The test of discarded results failed once in a hundred runs |
| [tests-recorder-could-not-upgrade-a-stranded-bank](tests-recorder-could-not-upgrade-a-stranded-bank.md) | The history check could not upgrade a bank that the others had left behind |
| [tests-recorder-named-a-past-cut-off](tests-recorder-named-a-past-cut-off.md) | The history check blamed the node for two mistakes of its own |
| [tile-stays-green-after-downtime](tile-stays-green-after-downtime.md) | The page's tile stayed green if a night was cancelled while the node was down |
| [token-lost-to-an-unwritable-file](token-lost-to-an-unwritable-file.md) | `token new --out` ended the old token, and then could not save the new one |
| [tokens-only-token-revived-after-the-upgrade](tokens-only-token-revived-after-the-upgrade.md) | A bank's only token, revoked before the upgrade, came back with a restore after it |
| [tokens-x4-3-new-list-passed-for-a-backup](tokens-x4-3-new-list-passed-for-a-backup.md) | Tokens that were made before a node caught up ended after a restart |
| [tokens-x4-5-file-held-a-dead-token](tokens-x4-5-file-held-a-dead-token.md) | `token new --out` left a dead token in the file while the node waited for the log |
| [tokens-x4-8-restored-leaver-never-settled](tokens-x4-8-restored-leaver-never-settled.md) | At a restored bank that had left, a backup's tokens were told for ever to try again |
| [unknown-alerts-read-as-not-raised](unknown-alerts-read-as-not-raised.md) | A result's summary took unknown alerts for ones that are not raised |
| [upgrade-abandonment-not-inherited](upgrade-abandonment-not-inherited.md) | The others upgraded past an abandonment that one bank held certified |
| [upgrade-another-banks-old-backup](upgrade-another-banks-old-backup.md) | After the upgrade, a node took another member's old backup for its own |
| [upgrade-cancelled-rerun-keeps-figures](upgrade-cancelled-rerun-keeps-figures.md) | A cancelled rerun left the interrupted book on disk, unlisted |
| [upgrade-check-advises-a-restore](upgrade-check-advises-a-restore.md) | `upgrade --check` beside a busy node said that the disk had failed |
| [upgrade-first-release-order-misses-a-night](upgrade-first-release-order-misses-a-night.md) | After the upgrade from the first release, `doctor` missed a night from before the order was set |
| [upgrade-follow-skips-the-proof](upgrade-follow-skips-the-proof.md) | `roster follow` at a late upgrader skipped the upgrade's proof, and the bank never got a result again |
| [upgrade-interrupted-name-gets-the-old-book](upgrade-interrupted-name-gets-the-old-book.md) | A later roster opened an interrupted session's name, and a founder's node filed its old book unasked |
| [upgrade-interrupted-name-opens-again](upgrade-interrupted-name-opens-again.md) | An interrupted session's name could be used again |
| [upgrade-late-status-gives-no-advice](upgrade-late-status-gives-no-advice.md) | A late upgrader's `status` did not say that tonight's session needs a new approval |
| [upgrade-late-upgraders-book-is-erased](upgrade-late-upgraders-book-is-erased.md) | A late upgrader's saved book was erased when the others opened that night |
| [upgrade-read-only-settings](upgrade-read-only-settings.md) | With a read-only `node.toml`, the upgrade from the first release ended the node at every start |
| [upgrade-refused-rerun-erases-figures](upgrade-refused-rerun-erases-figures.md) | A refused `approve --from` erased the saved figures of the session that it named |
| [upgrade-rerun-files-a-corrected-draft](upgrade-rerun-files-a-corrected-draft.md) | After a restore and an upgrade, `approve --from` filed a draft that the bank had corrected |
| [upgrade-rerun-files-nothing-in-silence](upgrade-rerun-files-nothing-in-silence.md) | `approve --from` filed nothing, and said what it says when it files |
| [upgrade-rerun-refiles-by-position](upgrade-rerun-refiles-by-position.md) | After an upgrade and a change of members, `approve --from` booked each debt to another bank |
| [upgrade-second-release-pad-is-guessed](upgrade-second-release-pad-is-guessed.md) | A private output of the second release could be read wrongly, once in 2^32 times |
| [upgrade-second-rerun-undoes-correction](upgrade-second-rerun-undoes-correction.md) | A second `approve --from` filed the draft that the bank had corrected in the first rerun |
| [upgrade-start-erases-other-folders](upgrade-start-erases-other-folders.md) | Every start deleted any other folder in `data/archive` |
| [upgrade-takes-a-lost-engine-for-none](upgrade-takes-a-lost-engine-for-none.md) | A folder of the first release was upgraded although its engine's index was gone |
| [upgrade-takes-another-members-data](upgrade-takes-another-members-data.md) | At the upgrade, a node took another member's `data/` for its own |
| [upgrade-withheld-output-blames-the-key](upgrade-withheld-output-blames-the-key.md) | The message for a withheld private output blamed the bank's key |
| [verify-believes-unsigned-succession](verify-believes-unsigned-succession.md) | `verify --history` believed an unsigned succession, and called a genuine result late |
| [verify-passes-without-private-table](verify-passes-without-private-table.md) | `verify` passed a folder whose private table had been deleted |
| [verify-private-result-fails-its-roster](verify-private-result-fails-its-roster.md) | A genuine result with a private table failed under its own roster, if it was saved after a change |
| [verify-refuses-a-discarded-results-folder](verify-refuses-a-discarded-results-folder.md) | `verify` failed on the folder that `result --out` saves for a discarded result |
| [what-if-hides-a-missing-night](what-if-hides-a-missing-night.md) | A what-if session hid that the order's night had no result |
| [what-if-session-becomes-last-night](what-if-session-becomes-last-night.md) | A what-if run of the clearing job became every bank's catalogue |
| [withdrawn-query-ran-after-a-switch](withdrawn-query-ran-after-a-switch.md) | A query ran on approvals that had been withdrawn |
| [withdrawn-rerun-hides-the-saved-figures](withdrawn-rerun-hides-the-saved-figures.md) | After a withdrawn rerun, an interrupted night's figures stayed on disk and were not listed |
| [words-backup-keeps-a-withdrawn-cutoff](words-backup-keeps-a-withdrawn-cutoff.md) | A backup without an approval cast a `cutoff` that the bank had withdrawn |
| [words-backup-lacks-a-cancelled-night](words-backup-lacks-a-cancelled-night.md) | A bank's votes were lost if its node missed a change of roster and its backup lacked them |
| [words-backup-revives-word-across-rosters](words-backup-revives-word-across-rosters.md) | After a change of roster, a backup cast a vote or an approval that its bank had taken back |
| [words-lost-by-a-node-that-missed-the-change](words-lost-by-a-node-that-missed-the-change.md) | A node that was down at a change of roster carried no approval or cancellation over |
| [words-order-promises-cancelled-night](words-order-promises-cancelled-night.md) | An order passed over a cancelled night while every tool said that it would approve it |
| [words-order-takes-cancel-back](words-order-takes-cancel-back.md) | At a change of roster, a standing order took a cancellation back |
| [words-restore-while-a-change-completes](words-restore-while-a-change-completes.md) | A restore while a change of roster completed lost the bank's votes |
| [words-restored-node-drops-cancel-vote](words-restored-node-drops-cancel-vote.md) | A restored node did not learn its vote to cancel, and a change of roster dropped the vote |
| [words-restored-node-drops-its-timing](words-restored-node-drops-its-timing.md) | A restored node dropped its vote to extend, or its word on a cut-off, at the next change of roster |
| [words-taking-back-was-confirmed-too-soon](words-taking-back-was-confirmed-too-soon.md) | `approve` said that it had taken back a vote to cancel which the log still had |
| [words-tokens-and-abandon-out-of-order](words-tokens-and-abandon-out-of-order.md) | After a pause, `token new` or `abandon` could outlast the command that took it back |
| [words-vote-taken-back-in-an-outage-counts](words-vote-taken-back-in-an-outage-counts.md) | A vote that was taken back during an outage still ended the night |
| [words-x3-4-vote-lost-before-the-night-reopened](words-x3-4-vote-lost-before-the-night-reopened.md) | A carried vote was lost with a disk that went before its night had opened again |
| [words-x3-vote-taken-back-was-cast-again](words-x3-vote-taken-back-was-cast-again.md) | A vote that was taken back just before a switch of roster was cast again after a lost disk |
| [words-x4-1-command-was-dated-by-its-last-request](words-x4-1-command-was-dated-by-its-last-request.md) | After a pause, `schedule set` outlasted the `clear` that followed it |
| [words-x7-6-withdrawn-cutoff-was-cast-again](words-x7-6-withdrawn-cutoff-was-cast-again.md) | A `cutoff` that the bank had withdrawn was cast again after a lost disk |

## Of version 0.4.0, and of its fixes

| Entry | What went wrong |
| --- | --- |
| [access-preview-of-an-order](access-preview-of-an-order.md) | An order's preview was refused to a `read` token |
| [access-revoked-upload-blocked-the-owner](access-revoked-upload-blocked-the-owner.md) | A revoked token's upload blocked the owner's correction |
| [access-token-kept-the-port-shut](access-token-kept-the-port-shut.md) | One token's connections kept the port shut |
| [answers-another-nights-files-stay](answers-another-nights-files-stay.md) | Another night's files stayed in the folder |
| [answers-counted-book-without-a-receipt](answers-counted-book-without-a-receipt.md) | A counted book's job exited 3 for ever |
| [answers-crash-in-a-correction](answers-crash-in-a-correction.md) | A crash in a correction lost both books |
| [answers-keyed-repeat-is-taken](answers-keyed-repeat-is-taken.md) | A token's true repeat was `taken` after a new key and a lost disk |
| [answers-night-denies-a-book-that-counted](answers-night-denies-a-book-that-counted.md) | `night` exited 4 for a book that had counted |
| [answers-refused-book-counts-later](answers-refused-book-counts-later.md) | A book counted after its job had exited 4 |
| [answers-replaced-book-counted](answers-replaced-book-counted.md) | `night` exited 4 for the book that counted, if its correction was late |
| [answers-restore-revived-a-withdrawn-book](answers-restore-revived-a-withdrawn-book.md) | A restore brought back a book that `night` had called withdrawn |
| [answers-same-figures-are-a-late-correction](answers-same-figures-are-a-late-correction.md) | The book that counted was said to lack a late correction |
| [audit-early-ending-had-no-line](audit-early-ending-had-no-line.md) | An ending that came before the node had caught up had no audit line |
| [audit-pending-decision-had-no-subject](audit-pending-decision-had-no-subject.md) | The audit log did not say what a pending decision was |
| [backups-and-discards](backups-and-discards.md) | A backup and a discard disagreed |
| [bad-sector-stopped-every-start](bad-sector-stopped-every-start.md) | One bad sector stopped the node at every start |
| [book-saved-without-its-note](book-saved-without-its-note.md) | A full disk or a crash left a book without its note and its positions |
| [books-key-is-in-the-process-list](books-key-is-in-the-process-list.md) | A book's key could be given only where every user reads it |
| [books-refusal-passed-for-a-verdict](books-refusal-passed-for-a-verdict.md) | `night` and `submit` exited 4 for a book that counted |
| [books-resending-ignored-the-timeout](books-resending-ignored-the-timeout.md) | The loop that sends a lost book again ignored `--timeout` |
| [cancelled-nights-records-stayed](cancelled-nights-records-stayed.md) | A night that was cancelled in a bank's absence kept its records |
| [carried-night-is-called-off](carried-night-is-called-off.md) | Two votes to cancel and a new key withdrew a book from a night that then ran |
| [caught-up-without-the-terms](caught-up-without-the-terms.md) | A restored node had caught up before it had a night's terms |
| [change-of-members-ends-kept-nights-unasked](change-of-members-ends-kept-nights-unasked.md) | A change of members ended kept nights without consent |
| [consent-apart-from-its-approval](consent-apart-from-its-approval.md) | The consent to forget did not go with its approval |
| [copies-for-a-lost-key](copies-for-a-lost-key.md) | A bank with a new key could open no copy |
| [copies-outlast-a-discard](copies-outlast-a-discard.md) | Copies outlasted a discard |
| [copies-pass-their-cap](copies-pass-their-cap.md) | A change of members went on without the copies that did not fit |
| [copies-refuse-a-waiting-reader](copies-refuse-a-waiting-reader.md) | A newcomer refused a reader that waited for its first result there |
| [crash-in-an-approval-drops-a-book](crash-in-an-approval-drops-a-book.md) | A crash in `approve` or `cancel` withdrew a book that had no receipt yet |
| [damaged-notes-dropped-warnings](damaged-notes-dropped-warnings.md) | A damaged file silently took warnings or positions out of a report |
| [damaged-record-held-recover-up](damaged-record-held-recover-up.md) | One damaged record held `recover` up |
| [dealer-refuses-a-version-that-it-will-use](dealer-refuses-a-version-that-it-will-use.md) | A dealer refused for good a version that its retraction would free |
| [different-times-wait-in-silence](different-times-wait-in-silence.md) | Banks that approved one roster for different times waited for each other in silence |
| [discard-broke-later-records](discard-broke-later-records.md) | A discard destroyed the records of later results |
| [discard-erased-the-receipts-record](discard-erased-the-receipts-record.md) | A discard erased the receipt's record |
| [discard-left-salts](discard-left-salts.md) | A discard left the salts and private outputs in the node's files |
| [draft-refused-although-it-counts](draft-refused-although-it-counts.md) | `night` exited 4 for the book that counts |
| [dropped-books-take-the-last-room](dropped-books-take-the-last-room.md) | Books that a switch had dropped let a short night stop all later ones |
| [dry-run-of-a-query-has-no-private-rows](dry-run-of-a-query-has-no-private-rows.md) | The dry run of a query gave no private outputs |
| [endings-backups-start-passed-for-an-amendment](endings-backups-start-passed-for-an-amendment.md) | A backup's waiting token replaced a confirmed one of its revision |
| [endings-backups-start-undid-a-repeat](endings-backups-start-undid-a-repeat.md) | A backup's waiting token outlived a repeated revocation |
| [endings-backups-start-undid-an-ending](endings-backups-start-undid-an-ending.md) | A backup's waiting start came into force after a later ending |
| [endings-bare-cancel-after-the-upgrade](endings-bare-cancel-after-the-upgrade.md) | After the upgrade from 0.4.0, a bare `cancel` that ran again voided receipts |
| [endings-cancel-in-a-switch-stopped-a-night](endings-cancel-in-a-switch-stopped-a-night.md) | One bank's `cancel` during a switch stopped a night that had opened |
| [endings-clear-guessed-a-backups-order](endings-clear-guessed-a-backups-order.md) | A refused `schedule clear` ended an order all the same |
| [endings-dropped-at-a-stop](endings-dropped-at-a-stop.md) | An ending was dropped if the node stopped before it had caught up |
| [endings-mistyped-name-succeeded](endings-mistyped-name-succeeded.md) | A mistyped `token revoke` or `cancel` exited 0 |
| [endings-numbered-clear-hit-another-order](endings-numbered-clear-hit-another-order.md) | `schedule clear --revision 1` ended a later order of another prefix |
| [endings-numbered-revocation-waited](endings-numbered-revocation-waited.md) | A numbered revocation left the token working between two rosters |
| [endings-rerun-acted-on-a-later-decision](endings-rerun-acted-on-a-later-decision.md) | A cut-off or an ending that ran again acted on a later decision |
| [extend-succeeds-on-closed-books](extend-succeeds-on-closed-books.md) | `extend` succeeded for a night whose books were closed |
| [extension-blanks-the-reader](extension-blanks-the-reader.md) | Extending a night blanked its reader |
| [far-clock-ends-the-job](far-clock-ends-the-job.md) | A clock that was over a week ahead made the daily job exit 4 before its night opened |
| [fetched-result-kills-a-small-node](fetched-result-kills-a-small-node.md) | A node that had declined a job died of its result, and again at each start |
| [filers-damaged-roster](filers-damaged-roster.md) | A damaged copy of a roster failed a filer's repeats |
| [filers-key-tested-guesses](filers-key-tested-guesses.md) | A filer's key alone tested guesses at its past books |
| [filers-leaver-offers-the-old-night](filers-leaver-offers-the-old-night.md) | A member that had left shut filers out |
| [filers-lone-member-gives-no-proof](filers-lone-member-gives-no-proof.md) | A member with no quorum gave a filer no proof |
| [filers-named-range-checked-nothing](filers-named-range-checked-nothing.md) | A filer's `gross = held=LOW..HIGH` checked nothing |
| [filers-new-range-bars-an-old-proof](filers-new-range-bars-an-old-proof.md) | A filer got no proof once its layout's range had moved |
| [filers-saved-report-lacks-its-warning](filers-saved-report-lacks-its-warning.md) | A filer's saved report lacked the warning of rows set aside |
| [filers-stale-receipt-is-a-success](filers-stale-receipt-is-a-success.md) | A repeat in a cancelled night was told "accepted" |
| [filers-stranger-after-a-cancelled-night](filers-stranger-after-a-cancelled-night.md) | A new or restored member told a filer to wait for a cancelled night |
| [filers-taken-book-counts](filers-taken-book-counts.md) | `filer submit` said `taken` of the book that then counted |
| [filers-terms-hide-an-extension](filers-terms-hide-an-extension.md) | `filer terms` gave the old cut-off after `extend` |
| [filers-timeout-denied-a-receipt](filers-timeout-denied-a-receipt.md) | A filer whose listener had left was told that its counted book had no receipt |
| [filers-wait-ends-before-its-timeout](filers-wait-ends-before-its-timeout.md) | A waiting filer gave up long before its timeout |
| [filers-waiting-job-barred-its-correction](filers-waiting-job-barred-its-correction.md) | A filer's waiting job locked its own correction out |
| [filers-waiting-job-locks-the-folder](filers-waiting-job-locks-the-folder.md) | A job that waited for the next night made a correction exit 2 |
| [files-constant-day-adds-snapshots](files-constant-day-adds-snapshots.md) | `--constant` with a day took any time of that day in zoned Parquet |
| [files-control-line-passed-over](files-control-line-passed-over.md) | Control totals above the header, or before closing prose, were not checked |
| [files-date-in-either-order](files-date-in-either-order.md) | `--date` took whichever order of day and month gave the night |
| [files-date-went-unchecked](files-date-went-unchecked.md) | `--date` checked nothing if the session had no dashed date |
| [files-draft-drops-the-time](files-draft-drops-the-time.md) | `layout new` dropped its filter's time |
| [files-footer-took-a-blank-cell](files-footer-took-a-blank-cell.md) | `--footer skip` dropped a last row with a blank cell |
| [files-ignore-beside-a-layouts-negate](files-ignore-beside-a-layouts-negate.md) | Following a refusal's advice under a layout turned shorts into longs |
| [files-inputs-that-differ-in-case-add-up](files-inputs-that-differ-in-case-add-up.md) | Inputs named `d` and `D` each got the rows of both |
| [files-joined-files-lose-a-part](files-joined-files-lose-a-part.md) | Of two joined Parquet files or workbooks, one was read |
| [files-more-currencies-pass](files-more-currencies-pass.md) | More spellings of another currency passed a layout |
| [files-more-values-misread](files-more-values-misread.md) | More values were misread in silence |
| [files-nan-was-zero](files-nan-was-zero.md) | A Parquet NaN in a difference was certified as zero |
| [files-nightly-filter-fails-early-in-the-month](files-nightly-filter-fails-early-in-the-month.md) | A layout refused its own export from the 1st to the 12th |
| [files-note-passed-for-a-control-line](files-note-passed-for-a-control-line.md) | A line of a quoted note passed for control totals |
| [files-number-shown-as-another-cell](files-number-shown-as-another-cell.md) | A number that showed as `1.10` counted for the cell `1.1` |
| [files-other-currency-in-other-spellings](files-other-currency-in-other-spellings.md) | A book that named another currency still passed |
| [files-other-currency-is-filed](files-other-currency-is-filed.md) | A book that said it was in euros was filed as dollars |
| [files-parquet-aborts-the-node](files-parquet-aborts-the-node.md) | A small Parquet file aborted the node |
| [files-parquet-checksum-ignored](files-parquet-checksum-ignored.md) | A Parquet page that failed its checksum was filed |
| [files-parquet-midnight-loses-its-zone](files-parquet-midnight-loses-its-zone.md) | Midnight in UTC passed for midnight in any zone |
| [files-parquet-zone-in-other-notes](files-parquet-zone-in-other-notes.md) | Parquet times still lost their zone |
| [files-python-row-numbers-and-dictionaries](files-python-row-numbers-and-dictionaries.md) | Python took row numbers for cells, and misread Arrow's dictionaries |
| [files-refusal-quotes-a-header-total](files-refusal-quotes-a-header-total.md) | A refusal quoted the total that stood beside the header |
| [files-rejects-needed-unknown](files-rejects-needed-unknown.md) | `--rejects` was refused although the layout set rows aside |
| [files-respelled-times-flags-and-pieces](files-respelled-times-flags-and-pieces.md) | Times, flags and pieces of amounts passed for other values |
| [files-second-header-with-another-first-name](files-second-header-with-another-first-name.md) | A second header passed if only its first name differed |
| [files-shown-faults-were-certified](files-shown-faults-were-certified.md) | Subtotals, signed shorts, split numbers and cut amounts were certified |
| [files-stand-ins-were-compared](files-stand-ins-were-compared.md) | Stand-ins for values were compared as values |
| [files-whole-amount-above-the-header](files-whole-amount-above-the-header.md) | A row above the header passed as a title |
| [files-workbook-asks-for-endless-work](files-workbook-asks-for-endless-work.md) | A small workbook could take hours, or gigabytes |
| [gone-book-takes-the-last-room](gone-book-takes-the-last-room.md) | A book that had gone let a short night take the last room |
| [held-night-is-read-as-yesterday](held-night-is-read-as-yesterday.md) | A series read yesterday's night while a change held today's back |
| [history-stall-went-unseen](history-stall-went-unseen.md) | The recorder saw a stall too late to check it |
| [holidays-stop-later-nights](holidays-stop-later-nights.md) | Two nights without books stopped all later ones |
| [hung-disk-stays-ready](hung-disk-stays-ready.md) | A node whose disk hangs shows a frozen, green status |
| [init-cannot-be-repeated](init-cannot-be-repeated.md) | A pod's `init` failed after a new address or recovery key |
| [jobs-that-overlap-lose-the-receipt](jobs-that-overlap-lose-the-receipt.md) | Two nights' jobs in one folder left no receipt |
| [keep-leaves-open-nights-no-books](keep-leaves-open-nights-no-books.md) | A night's room to keep left the open nights no disk for books |
| [keep-positions-erased-nothing](keep-positions-erased-nothing.md) | `keep_positions = false` erased no book |
| [kept-array-singles-a-bank-out-unwarned](kept-array-singles-a-bank-out-unwarned.md) | A query of a kept array gave one bank's figure with no warning |
| [kept-manual-reader-of-an-extended-night](kept-manual-reader-of-an-extended-night.md) | A reader with a manual cut-off did not wait for an extended night |
| [kept-night-is-evicted](kept-night-is-evicted.md) | A kept night was erased for a night that nobody filed for |
| [kept-nights-fill-a-small-node](kept-nights-fill-a-small-node.md) | Kept nights filled a small node's disk |
| [kept-outdated-node-keeps-shares](kept-outdated-node-keeps-shares.md) | An outdated node kept an expired night's shares |
| [lapsed-night-blames-punctual-banks](lapsed-night-blames-punctual-banks.md) | Banks whose night had lapsed were told that they were late |
| [lapsed-queries-fill-the-approvals](lapsed-queries-fill-the-approvals.md) | Lapsed approvals of queries stopped a standing order |
| [lapsed-query-cannot-be-cancelled](lapsed-query-cannot-be-cancelled.md) | A query that lapsed at a change of members could not be cancelled |
| [late-night-and-the-next-block-each-other](late-night-and-the-next-block-each-other.md) | On a disk for one night, a late night and the next block each other |
| [late-result-had-no-positions](late-result-had-no-positions.md) | A result that came late had lost the bank's positions |
| [late-revision-after-a-lost-disk](late-revision-after-a-lost-disk.md) | After a lost disk a report named the wrong late revision |
| [leaver-gets-no-copies](leaver-gets-no-copies.md) | A bank that was removed while it was away got no copies |
| [leaver-gives-copies-up](leaver-gives-copies-up.md) | A leaver called a result lost although a member had its copies |
| [leaver-kept-discarded-results](leaver-kept-discarded-results.md) | A leaver audited a discard, and kept the result |
| [leaver-kept-recovered-positions](leaver-kept-recovered-positions.md) | A leaver kept the positions that it had recovered |
| [leaver-outlasts-its-last-roster](leaver-outlasts-its-last-roster.md) | A leaver got nothing once the members of its last roster had gone |
| [leaver-refuses-its-counted-book](leaver-refuses-its-counted-book.md) | A restored leaver refused the repeat of its counted book |
| [leaver-shows-its-status-to-a-revoked-token](leaver-shows-its-status-to-a-revoked-token.md) | A backup's token saw the status of a bank that had left |
| [leaver-waited-for-later-leavers](leaver-waited-for-later-leavers.md) | A leaver's `recover` waited for members that had left too |
| [leavers-book-waited-for-a-quorum](leavers-book-waited-for-a-quorum.md) | A leaver needed a quorum to open a book on its own disk |
| [leavers-discard-left-copies](leavers-discard-left-copies.md) | A leaver's discard left the copies that its key opens |
| [leavers-last-positions](leavers-last-positions.md) | A leaver made no record of its last positions, and discarded none |
| [link-keys-went-with-the-disk](link-keys-went-with-the-disk.md) | After a rotation and a lost disk, a member never served a leaver again |
| [linked-key-is-not-erased](linked-key-is-not-erased.md) | A retired key behind a link was not erased |
| [listener-without-a-part-hides-copies](listener-without-a-part-hides-copies.md) | A listener that lacked a reader's part hid the copies that had it |
| [lone-terms-went-with-the-disk](lone-terms-went-with-the-disk.md) | A lost disk lost terms that only its bank had approved |
| [lost-disk-loses-the-consent-to-forget](lost-disk-loses-the-consent-to-forget.md) | A lost disk lost a bank's `--forget-kept` |
| [lost-disk-silences-a-rosters-approval](lost-disk-silences-a-rosters-approval.md) | A lost disk silenced a confirmed `roster approve` |
| [lost-disk-undid-discards](lost-disk-undid-discards.md) | A lost disk undid the bank's discards |
| [lost-part-was-still-to-come](lost-part-was-still-to-come.md) | A reader's lost part was "still to come" |
| [lost-results-went-unsaid](lost-results-went-unsaid.md) | `recover` and `doctor` passed although results were lost |
| [metrics-filers-certificate-expires-unseen](metrics-filers-certificate-expires-unseen.md) | The filers' certificate expired unseen |
| [metrics-query-passes-for-a-night](metrics-query-passes-for-a-night.md) | A query raised a false alert, and ended a true one |
| [minority-cancel-drops-a-nights-reads](minority-cancel-drops-a-nights-reads.md) | Too few votes to cancel, and a new key, blanked open queries |
| [missed-query-gives-an-empty-private-table](missed-query-gives-an-empty-private-table.md) | A bank that was down during a query got an empty private table |
| [missing-key-passes-for-a-removal](missing-key-passes-for-a-removal.md) | A node whose key file had gone took a change for its own removal |
| [missing-night-empties-private-tables](missing-night-empties-private-tables.md) | A missing night gave private tables with no rows |
| [months-read-as-milliseconds](months-read-as-milliseconds.md) | `keep_results = "3ms"` discarded every result at once |
| [new-breach-continues-after-a-restore](new-breach-continues-after-a-restore.md) | After a restore, a new breach was called `continuing` |
| [new-member-voids-a-quorums-votes](new-member-voids-a-quorums-votes.md) | A change of members voided a quorum's cancellation, and its extension |
| [new-volume-stopped-a-restore](new-volume-stopped-a-restore.md) | A node did not start on a new ext4 volume |
| [night-opens-on-erased-terms](night-opens-on-erased-terms.md) | A night opened on terms that every member had erased |
| [note-replaced-unread-notes](note-replaced-unread-notes.md) | A new note replaced those that the disk had only failed to read |
| [night-wrong-clock-picks-another-day](night-wrong-clock-picks-another-day.md) | One wrong clock made `night` file today's book in tomorrow's night |
| [old-job-undoes-a-forgotten-ending](old-job-undoes-a-forgotten-ending.md) | After 1,024 later endings, an old job revived a cleared order |
| [old-report-got-another-night-before](old-report-got-another-night-before.md) | After a lost disk, an old report was compared with another night |
| [open-change-during-a-lost-disk](open-change-during-a-lost-disk.md) | A change of members while a bank's disk was dead lost its old results |
| [open-grown-roster-loses-old-results](open-grown-roster-loses-old-results.md) | After a consortium had grown, t lost disks lost old results |
| [open-leads-of-0-5](open-leads-of-0-5.md) | Open leads |
| [lost-charter-kept-a-member-from-the-next](lost-charter-kept-a-member-from-the-next.md) | A charter whose dealings were gone kept a member from the next |
| [query-passes-the-disk-budget](query-passes-the-disk-budget.md) | A query was sealed past the disk budget |
| [reader-lapses-its-late-night](reader-lapses-its-late-night.md) | A reading series made the night that it reads lapse |
| [cancel-votes-withdrew-a-carried-nights-book](cancel-votes-withdrew-a-carried-nights-book.md) | Votes to cancel withdrew a book from a night that then ran |
| [wait-for-a-receipt-broke-off](wait-for-a-receipt-broke-off.md) | A wait for a receipt broke off at a slow node |
| [oldest-report-after-a-lost-disk](oldest-report-after-a-lost-disk.md) | After a lost disk the oldest report loses its changes |
| [report-compared-with-a-backups-night](report-compared-with-a-backups-night.md) | A backup's night stood in for a discarded one, and a breach was `cured` |
| [report-lost-a-late-correction-unwarned](report-lost-a-late-correction-unwarned.md) | After a restore a report lost `late-correction`, with no `damaged-notes` |
| [open-very-slow-links-miss-the-limits](open-very-slow-links-miss-the-limits.md) | Runs on very slow links miss the simulator's limits |
| [open-records-are-compared-again-and-again](open-records-are-compared-again-and-again.md) | On very slow links, members compared a liar's junk records for longer than the simulator allows |
| [simulator-blamed-sound-runs](simulator-blamed-sound-runs.md) | The simulator blamed sound runs |
| [forgotten-part-outlives-a-copied-annex](forgotten-part-outlives-a-copied-annex.md) | A forgotten part stayed if its annex came in a copy |
| [job-denies-an-approval-whose-terms-are-lost](job-denies-an-approval-whose-terms-are-lost.md) | After a lost disk, the job of an approved night exited 4 |
| [layouts-waiting-job-takes-tomorrows-layout](layouts-waiting-job-takes-tomorrows-layout.md) | A waiting job's book was read again with tomorrow's layout |
| [layouts-late-correction-takes-the-layout](layouts-late-correction-takes-the-layout.md) | After a late correction under a new layout, the counted book's job exited 4 |
| [layouts-old-layout-reads-a-refiled-book](layouts-old-layout-reads-a-refiled-book.md) | A book that was filed again was read with the layout that the bank had replaced |
| [layouts-repeat-after-a-lost-disk](layouts-repeat-after-a-lost-disk.md) | After a lost disk, a counted book's job was read without its layout |
| [leavers-job-denies-its-last-night](leavers-job-denies-its-last-night.md) | A leaver's daily job exited 4 while its last result was still to come |
| [reader-waits-for-a-cancelled-first-night](reader-waits-for-a-cancelled-first-night.md) | A reader whose first night is cancelled waits until its timeout |
| [short-leads-put-a-change-off](short-leads-put-a-change-off.md) | Overlapping nights with short leads put off a change of roster that names no time |
| [order-forgets-a-refused-night](order-forgets-a-refused-night.md) | An order forgot a night that its node had refused for want of disk |
| [parked-query-waits-ten-minutes](parked-query-waits-ten-minutes.md) | A parked query waited ten minutes |
| [rotated-key-in-memory](rotated-key-in-memory.md) | A rotated key stayed in the node's memory |
| [moved-members-served-no-leaver](moved-members-served-no-leaver.md) | Members that had moved to new folders served no leaver |
| [not-kept-warning-vanishes](not-kept-warning-vanishes.md) | An old result lost its `not-kept` warning |
| [old-folder-with-new-keys-has-left](old-folder-with-new-keys-has-left.md) | A member that put back an old folder with its latest keys said that it had left |
| [retired-key-came-back](retired-key-came-back.md) | A stale card could bring a retired key back |
| [open-old-folder-is-told-it-has-left](open-old-folder-is-told-it-has-left.md) | A member that is restored with an old `roster.json` is told that it has left |
| [open-terms-hide-a-dropped-line](open-terms-hide-a-dropped-line.md) | `terms` leaves a dropped condition out of the differences |
| [outage-empties-a-querys-private-tables](outage-empties-a-querys-private-tables.md) | After a long outage, a query was certified with no private row for any bank |
| [outage-hands-over-to-a-dead-roster](outage-hands-over-to-a-dead-roster.md) | After an outage, the banks handed over to a roster without a quorum |
| [outage-lets-a-night-pass-a-timed-change](outage-lets-a-night-pass-a-timed-change.md) | A short outage made a timed change of roster fail |
| [page-hides-a-night-cancelled-by-hand](page-hides-a-night-cancelled-by-hand.md) | A new tab hid a cancelled night |
| [parked-books-stop-later-nights](parked-books-stop-later-nights.md) | One bank's books in parked nights stopped all later ones |
| [parked-query-breaks-an-invariant](parked-query-breaks-an-invariant.md) | A parked query's pads broke an invariant of the ledger |
| [probe-held-every-result](probe-held-every-result.md) | The probe of an upgrade held every result in memory |
| [proxy-cannot-open-the-socket](proxy-cannot-open-the-socket.md) | The documented proxy worked only as the bank's owner |
| [python-arrow-dictionary-loses-its-zone](python-arrow-dictionary-loses-its-zone.md) | An Arrow dictionary of times was sent in UTC |
| [python-denies-a-receipt-on-its-way-back](python-denies-a-receipt-on-its-way-back.md) | Python's `receipt` denied a receipt that the node was fetching again |
| [python-enum-is-respelled](python-enum-is-respelled.md) | A `(str, Enum)` was sent by its name |
| [python-frame-overrides-the-decimal-mark](python-frame-overrides-the-decimal-mark.md) | A frame's text was read with a point, whatever its layout said |
| [python-leaves-the-table-of-nights](python-leaves-the-table-of-nights.md) | Python left another session's `nights.csv` in the folder |
| [python-named-rows-taken-for-pairs](python-named-rows-taken-for-pairs.md) | Rows with two named columns were taken for cells and amounts |
| [python-narrow-floats-lose-cents](python-narrow-floats-lose-cents.md) | NumPy's narrow floats were filed without their cents |
| [python-night-saved-the-certificate-as-a-receipt](python-night-saved-the-certificate-as-a-receipt.md) | Python's `night` saved the certificate as `receipt.json`, which `verify` refused |
| [python-overruns-at-a-busy-node](python-overruns-at-a-busy-node.md) | Python overran its timeout by 20 s at a node that was catching up |
| [python-spent-stream-and-nan](python-spent-stream-and-nan.md) | Python filed a spent stream as a nil return, and NaN as zero |
| [python-submit-gives-up-at-a-restart](python-submit-gives-up-at-a-restart.md) | Python's `submit` stopped waiting for its night when the node restarted |
| [python-to-dict-reads-keys](python-to-dict-reads-keys.md) | `frame.to_dict()` was read as its index |
| [python-totals-reach-a-proxys-log](python-totals-reach-a-proxys-log.md) | A book's net and gross were in the request's address |
| [python-twofold-text-and-numpy-midnights](python-twofold-text-and-numpy-midnights.md) | Python misread padded text and NumPy's midnight, and refused `UST 4.125` |
| [python-unnamed-index-is-dropped](python-unnamed-index-is-dropped.md) | An index without a name was dropped, whatever it held |
| [pythons-review-names-no-terms](pythons-review-names-no-terms.md) | Python's review names no terms |
| [query-opens-rows-to-an-absent-bank](query-opens-rows-to-an-absent-bank.md) | A query opened private rows to a bank that had not counted |
| [query-outlives-its-nights-description](query-outlives-its-nights-description.md) | A query of an open night was blank after a switch |
| [query-puts-a-change-off](query-puts-a-change-off.md) | A query put a change off that names no time |
| [query-reopens-before-its-night](query-reopens-before-its-night.md) | A query that reopened before its night was blank for good |
| [query-waits-behind-an-empty-night](query-waits-behind-an-empty-night.md) | A query waited behind tomorrow's empty night |
| [rations-kept-a-restored-node-waiting](rations-kept-a-restored-node-waiting.md) | Rations kept a restored node from catching up |
| [read-error-erased-sound-data](read-error-erased-sound-data.md) | Two seconds of read errors erased sound data |
| [read-token-read-whole-books](read-token-read-whole-books.md) | A `read` token read the bank's whole books |
| [readable-token-file-passes](readable-token-file-passes.md) | `--token-file` took a token that all users could read |
| [reader-starves-its-night](reader-starves-its-night.md) | A waiting reader starved its extended night |
| [readers-backup-was-of-no-use](readers-backup-was-of-no-use.md) | No command used a reader's backed-up key |
| [readers-part-goes-with-its-members](readers-part-goes-with-its-members.md) | A reader's part went with its night's members |
| [readers-wait-for-a-night-passed-over](readers-wait-for-a-night-passed-over.md) | A reader waited for ever for a night that all had passed over |
| [receipt-before-its-notes-record](receipt-before-its-notes-record.md) | A book that waited for its night lost its warning with the disk |
| [receipt-denied-while-it-is-to-come](receipt-denied-while-it-is-to-come.md) | `receipt` exited 4 for a book whose receipt was still to come |
| [receipt-succeeded-without-a-receipt](receipt-succeeded-without-a-receipt.md) | After a lost disk, `receipt` exited 0 with no receipt |
| [receipts-without-records](receipts-without-records.md) | A bank at its cap got receipts and orders with no record |
| [recover-counted-an-order-that-it-dropped](recover-counted-an-order-that-it-dropped.md) | `recover` counted an order that it had dropped |
| [recover-hid-lost-results](recover-hid-lost-results.md) | `recover` succeeded although results were lost |
| [recovery-key-open-to-all](recovery-key-open-to-all.md) | `recover` took a recovery key that all users could read |
| [refused-books-filled-the-records](refused-books-filled-the-records.md) | A `file` token's refused books filled the bank's records |
| [refuted-unconfirmed-clear-loses-to-a-set](refuted-unconfirmed-clear-loses-to-a-set.md) | Not a bug: after a restart, an earlier `set` outlasts a `clear` that never exited 0 |
| [rejoiner-cannot-recover](rejoiner-cannot-recover.md) | `recover` failed for good at a bank that had joined again with another recovery key |
| [repeat-spun-after-a-read-error](repeat-spun-after-a-read-error.md) | A repeated `submit` spun after a read error |
| [report-before-recover-stayed-wrong](report-before-recover-stayed-wrong.md) | A report that was read before `recover` stayed wrong |
| [report-discard-outruns-its-note](report-discard-outruns-its-note.md) | A disk that was lost just after a discard took the unconfirmed breaches with it |
| [report-doubted-breach-returns-as-new](report-doubted-breach-returns-as-new.md) | A breach that a set-aside row had left `unconfirmed` came back as `new` |
| [report-drafts-note-passes](report-drafts-note-passes.md) | A draft's note in a backup passed for the counted book's |
| [report-dropped-filers-cure-a-breach](report-dropped-filers-cure-a-breach.md) | A program that stopped netting the filers cured a breach |
| [report-early-outlasts-the-night-before](report-early-outlasts-the-night-before.md) | A report that was read before its night before was back stayed wrong |
| [report-eased-left-side-is-cured](report-eased-left-side-is-cured.md) | A threshold that was eased on the left of `> limit` gave `cured` |
| [report-graded-alert-is-cured](report-graded-alert-is-cured.md) | An alert of 2 was no breach |
| [report-hedged-group-is-cured](report-hedged-group-is-cured.md) | A row that was set aside cured a group in which the bank was hedged |
| [report-limit-that-nothing-tests](report-limit-that-nothing-tests.md) | A report showed a limit that its program did not use |
| [report-restore-cures-a-breach](report-restore-cures-a-breach.md) | After a restore, a breach whose row was set aside was `cured` |
| [report-set-aside-row-cures-a-breach](report-set-aside-row-cures-a-breach.md) | A breach whose row was set aside was `cured` |
| [report-set-aside-row-cures-a-night-later](report-set-aside-row-cures-a-night-later.md) | A breach whose row was still set aside was `cured` a night later |
| [report-skips-a-days-last-night](report-skips-a-days-last-night.md) | A report passed over the day's last night, and called its breach cured |
| [report-stricter-comparison-cures](report-stricter-comparison-cures.md) | A net at its limit was `cured` by a change from `>=` to `>` |
| [reseal-failed-needlessly](reseal-failed-needlessly.md) | A reseal failed although all was on the disk |
| [reseal-skipped-an-open-night](reseal-skipped-an-open-night.md) | A reseal left an open night's records under the old key |
| [reseal-succeeded-with-one-copy](reseal-succeeded-with-one-copy.md) | A reseal succeeded while one disk had the only copy |
| [reseal-without-a-restart](reseal-without-a-restart.md) | A reseal without a restart kept the old key |
| [restore-ends-before-the-shares-are-back](restore-ends-before-the-shares-are-back.md) | The restore steps ended before the shares were back |
| [restored-member-forgets-a-reader](restored-member-forgets-a-reader.md) | A restored member could not tell a reader that its result was gone |
| [results-left-things-unsaid](results-left-things-unsaid.md) | Some forms of a result left things unsaid |
| [results-name-at-roster-removed-its-own-files](results-name-at-roster-removed-its-own-files.md) | `result NAME@ROSTER --out` removed that night's own receipt and report |
| [retired-key-replaced-records](retired-key-replaced-records.md) | A retired key and one liar replaced a bank's records |
| [retired-recovery-key-was-used-again](retired-recovery-key-was-used-again.md) | A retired recovery key was used again |
| [review-hangs-the-node](review-hangs-the-node.md) | A review could hang the node for good |
| [revoked-token-finishes-its-download](revoked-token-finishes-its-download.md) | A revoked token finished its download |
| [roots-command-locked-the-node-out](roots-command-locked-the-node-out.md) | Root's `doctor` took the node's access to its key away |
| [roots-key-stops-the-node](roots-key-stops-the-node.md) | After `rotate-key` as root, the node could not start |
| [roster-approval-filled-the-records](roster-approval-filled-the-records.md) | Approving a change of members barred every book |
| [roster-follow-cannot-be-repeated](roster-follow-cannot-be-repeated.md) | `roster follow` exited 4 if the node had followed already |
| [rosters-passing-outage-is-invalid](rosters-passing-outage-is-invalid.md) | An outage of the secret store made `roster approve` exit 2 |
| [rosters-restored-nodes-stale-readiness](rosters-restored-nodes-stale-readiness.md) | A restored node's stale readiness handed over to a roster without a quorum |
| [rosters-wrong-clock-ended-an-approval](rosters-wrong-clock-ended-an-approval.md) | A clock that was wrong for a moment ended an approval for good |
| [seal-during-a-crossing-is-blank](seal-during-a-crossing-is-blank.md) | A night that sealed while a kept one was crossing was blank |
| [series-absent-bank-edition](series-absent-bank-edition.md) | A bank that was down got no `older-tables` warning |
| [series-axis-regroups](series-axis-regroups.md) | An allowed axis moved cells between groups |
| [series-cancel-drops-the-layout](series-cancel-drops-the-layout.md) | After `schedule clear` and a lone `cancel`, an open night took any book |
| [series-cell-in-another-unicode-form](series-cell-in-another-unicode-form.md) | A publisher could draw a reviewed cell's rows into another group |
| [series-cleared-layout](series-cleared-layout.md) | After `schedule clear`, the open night took any book |
| [series-cleared-orders-rerun](series-cleared-orders-rerun.md) | After `schedule clear`, the job of the book that counted exited 2 |
| [series-cold-dropped](series-cold-dropped.md) | An order that kept its job lost `--cold` |
| [series-copy-drops-holidays](series-copy-drops-holidays.md) | A review by copy removed holidays |
| [series-discarded-last-night](series-discarded-last-night.md) | A discarded result hid its series |
| [series-dropped-catalogue-returns](series-dropped-catalogue-returns.md) | A new publisher revived a dropped catalogue |
| [series-first-order-repeat](series-first-order-repeat.md) | A follower's first order could not be repeated |
| [series-guard-shuts-filers-out](series-guard-shuts-filers-out.md) | A new guard shut the filers of 0.4.0 out |
| [series-holiday-removal-repeat](series-holiday-removal-repeat.md) | A holiday's removal could not be repeated |
| [series-holidays-outlast-terms](series-holidays-outlast-terms.md) | Holidays outlasted the terms that allowed them |
| [series-last-night-in-the-future](series-last-night-in-the-future.md) | A night that opened ahead of its date stayed a series' last |
| [series-late-copies](series-late-copies.md) | Other tables counted only before the quorum |
| [series-late-publication-crosses-the-switch](series-late-publication-crosses-the-switch.md) | A publication after the last staging crossed the switch unmeasured |
| [series-layout-until-agreed](series-layout-until-agreed.md) | A new currency had books refused under the old terms |
| [series-leavers-clear-waits](series-leavers-clear-waits.md) | A leaver's bare `schedule clear` waited |
| [series-level-reset](series-level-reset.md) | An order that named no level widened it |
| [series-limits-in-another-currency](series-limits-in-another-currency.md) | `publish` took limits in another currency than the series has |
| [series-listed-tables-lost](series-listed-tables-lost.md) | Restores in turn lost the tables that awaited reviews |
| [series-lost-disk-drops-a-cleared-layout](series-lost-disk-drops-a-cleared-layout.md) | After a lost disk, a cleared order's night took any book |
| [series-mistyped-clear-after-a-lost-disk](series-mistyped-clear-after-a-lost-disk.md) | A mistyped `schedule clear` exited 0 after a lost disk |
| [series-mistyped-clear-repeats](series-mistyped-clear-repeats.md) | The repeat of a mistyped `schedule clear` exited 0 |
| [series-new-cell-hides-breach](series-new-cell-hides-breach.md) | A new cell raised its group's limit |
| [series-new-terms-old-catalogue](series-new-terms-old-catalogue.md) | A catalogue that came with new terms was ignored |
| [series-night-announced-twice](series-night-announced-twice.md) | A later cut-off announced a night that had run |
| [series-noted-layout-by-phase](series-noted-layout-by-phase.md) | A night's noted layout read a late correction, and no open night's repeat |
| [series-own-program-stops](series-own-program-stops.md) | A series of the banks' own program stopped at the switch |
| [series-past-holiday](series-past-holiday.md) | Next year's holidays opened a night on a past one |
| [series-prefix-ends-like-a-date](series-prefix-ends-like-a-date.md) | A prefix that ends like a date gave its nights the wrong one |
| [series-proof-of-a-review-lapses](series-proof-of-a-review-lapses.md) | A sound series stopped at the switch, although `stage` passed |
| [series-publish-with-reader](series-publish-with-reader.md) | `publish` refused a program with a reader |
| [series-publisher-named-again](series-publisher-named-again.md) | A publisher that was named again could go back to an old revision |
| [series-python-currency](series-python-currency.md) | Python dropped a currency that came with no job |
| [series-reading-order-is-not-weighed](series-reading-order-is-not-weighed.md) | `schedule set` took a reading job that no node could run |
| [series-reads-ahead-of-the-timetable](series-reads-ahead-of-the-timetable.md) | A series read an older night than its timetable meant |
| [series-repeat-passes-for-equivocation](series-repeat-passes-for-equivocation.md) | A publisher's repeat after the switch was recorded as signing twice |
| [series-review-names-no-terms](series-review-names-no-terms.md) | A review counted under terms that its bank had not read it under |
| [series-review-other-currency](series-review-other-currency.md) | A review called limits in another currency reviewed |
| [series-second-staging-measures-nothing](series-second-staging-measures-nothing.md) | A second `upgrade stage` measured no publication |
| [series-set-before-recover](series-set-before-recover.md) | An order that was set before `recover` lost its layout and currency |
| [series-set-outlives-clear-after-a-restart](series-set-outlives-clear-after-a-restart.md) | A `schedule set` that waited for its node to catch up outlived a later `clear` |
| [series-set-outlives-clear](series-set-outlives-clear.md) | A waiting `schedule set` outlived a later `clear` |
| [series-rebuilt-night-loses-its-extension](series-rebuilt-night-loses-its-extension.md) | A night that was built again at the switch lost its extension |
| [series-rebuilt-night-vanishes](series-rebuilt-night-vanishes.md) | A night that was over a week late vanished at the switch |
| [open-series-rebuilt-nights](open-series-rebuilt-nights.md) | A night that is built again at the switch loses single votes, and can count twice |
| [series-stale-approvals](series-stale-approvals.md) | Stale approvals by hand stopped an order's nights |
| [series-stated-limit-as-sum](series-stated-limit-as-sum.md) | A stated group limit was taken for a sum |
| [series-summary-of-other-tables](series-summary-of-other-tables.md) | `schedule set` summed up other tables than it gave |
| [series-summed-group-limits](series-summed-group-limits.md) | A moved cell stayed in its group, but its limit moved |
| [series-staging-passes-an-old-publication](series-staging-passes-an-old-publication.md) | A publication from earlier terms passed the staging |
| [series-switch-drops-the-publication](series-switch-drops-the-publication.md) | The switch from 0.4.0 dropped the publication in force |
| [series-switch-drops-waiting-copies](series-switch-drops-waiting-copies.md) | The switch dropped the tables that banks had given with new terms |
| [series-switch-keeps-a-due-nights-tables](series-switch-keeps-a-due-nights-tables.md) | A night that was due at the switch ran on tables that release 6 refuses |
| [series-switch-revives-a-refused-publication](series-switch-revives-a-refused-publication.md) | A refused publication came back over the banks' own tables |
| [series-switch-misjudges-until-agreed](series-switch-misjudges-until-agreed.md) | The switch from 0.4.0 misjudged a bank's `--until-agreed` |
| [series-table-along-bank](series-table-along-bank.md) | A table along `bank` blocked the night after a change of members |
| [series-tables-change-scale](series-tables-change-scale.md) | Tables were read at another scale |
| [series-token-uses-up-prefixes](series-token-uses-up-prefixes.md) | An `approve` token could use up the bank's prefixes |
| [series-unaffordable-publication](series-unaffordable-publication.md) | One publication stopped the nights |
| [series-unmeasured-limits](series-unmeasured-limits.md) | A review let a later publication pass unmeasured |
| [series-until-agreed](series-until-agreed.md) | `--until-agreed` never ended |
| [series-upgrade-doubts](series-upgrade-doubts.md) | The upgrade kept wrong tables, and stopped sound series |
| [series-waiting-copies](series-waiting-copies.md) | Copies in early orders undid a later review |
| [series-waiting-file-published](series-waiting-file-published.md) | A publisher's waiting file undid a later one |
| [series-wrong-clock](series-wrong-clock.md) | A wrong clock left its mark on an order |
| [shared-report-shows-the-book](shared-report-shows-the-book.md) | A `read` token got the owner's report |
| [shorter-axis-drops-entries-unsaid](shorter-axis-drops-entries-unsaid.md) | A query with a shorter axis left entries out, and did not say so |
| [sighup-ended-a-waiting-node](sighup-ended-a-waiting-node.md) | SIGHUP ended a node that did not serve yet |
| [simulator-misreads-a-kept-nights-fold](simulator-misreads-a-kept-nights-fold.md) | The simulator misread a kept night's fold |
| [slow-absentee-never-follows](slow-absentee-never-follows.md) | A member behind a slow path never followed a change of roster |
| [slow-bank-puts-its-book-last](slow-bank-puts-its-book-last.md) | A slow bank worked on the others' books and the stock before its own book had left |
| [slow-engine-replays-the-past](slow-engine-replays-the-past.md) | A slow engine worked on lots that had long ended, and then held the night at step 0 |
| [slow-member-loses-a-kept-night](slow-member-loses-a-kept-night.md) | One slow bank and one dead one made a kept night unreadable |
| [slow-path-never-links](slow-path-never-links.md) | No link came up over a round trip of more than 6 s |
| [small-disk-drops-a-banks-copies](small-disk-drops-a-banks-copies.md) | A bank that was restored onto a small disk erased its copies at every holder |
| [small-node-calls-a-result-lost](small-node-calls-a-result-lost.md) | A node with too little memory called a result lost |
| [small-stock-outgrows-its-estimate](small-stock-outgrows-its-estimate.md) | A small stock of many kinds outgrew its estimate |
| [staging-bank-that-cannot-dial-never-follows](staging-bank-that-cannot-dial-never-follows.md) | A bank that could only be dialled never heard of an upgrade or a change of roster that it missed |
| [staging-borne-damage-kills-at-the-switch](staging-borne-damage-kills-at-the-switch.md) | One damaged bit that the old release bore killed the node at the switch |
| [staging-compiles-a-replaced-job](staging-compiles-a-replaced-job.md) | After a change of members no bank could stage, because of a table that all had replaced |
| [staging-converted-archive-stays](staging-converted-archive-stays.md) | The earlier release's archive stayed for as long as a result was awaited |
| [staging-damaged-sealed-book-stops-the-copy](staging-damaged-sealed-book-stops-the-copy.md) | A damaged sealed book would have stopped a leaver's next upgrade |
| [staging-follower-finds-its-pipe-empty](staging-follower-finds-its-pipe-empty.md) | A command that followed a release found its pipe empty |
| [staging-join-keeps-an-earlier-release](staging-join-keeps-an-earlier-release.md) | A newcomer whose card was older than a staged upgrade joined on the old release |
| [staging-killed-checks-end-it](staging-killed-checks-end-it.md) | Three checks that were killed ended a staging |
| [staging-lagging-order-fails-the-test-run](staging-lagging-order-fails-the-test-run.md) | A bank whose order lagged failed the test run |
| [staging-leavers-wait-is-refused](staging-leavers-wait-is-refused.md) | A leaver's `upgrade wait` exited 4 although its node followed |
| [staging-new-filer-cannot-repeat](staging-new-filer-cannot-repeat.md) | A filer that 0.5.0 made could not repeat its book before the switch |
| [staging-next-wheel-locks-a-filer-out](staging-next-wheel-locks-a-filer-out.md) | Under umask 002, installing the next wheel stopped every command of a filer |
| [staging-old-filer-blames-a-listener](staging-old-filer-blames-a-listener.md) | A filer with a receipt of 0.4.0 could exit 6 after the switch |
| [staging-old-layout-refuses-early-days](staging-old-layout-refuses-early-days.md) | A layout of 0.4.0 refused its export on days 1 to 12 after the switch |
| [staging-oldest-report-loses-its-changes](staging-oldest-report-loses-its-changes.md) | The switch took the changes out of the oldest night's report |
| [staging-outdated-node-refuses-tokens](staging-outdated-node-refuses-tokens.md) | A restarted `outdated` node told tokens to try again shortly, for ever |
| [staging-outsiders-stay-on-the-last-release](staging-outsiders-stay-on-the-last-release.md) | Filers, readers and publishers of 0.4.0 never got this version's fixes |
| [staging-package-ran-0-4-0-unchanged](staging-package-ran-0-4-0-unchanged.md) | The package ran version 0.4.0 unchanged until the switch |
| [staging-read-error-loses-values](staging-read-error-loses-values.md) | A passing read error during an upgrade lost sound values |
| [staging-restore-revives-staging](staging-restore-revives-staging.md) | A restore brought back a staging that the owner had ended, and the node ran that binary |
| [staging-switch-drops-damaged-notes](staging-switch-drops-damaged-notes.md) | The switch dropped a night's damaged notes in silence |
| [staging-switch-forgets-unconfirmed-breaches](staging-switch-forgets-unconfirmed-breaches.md) | The switch forgot an unconfirmed breach whose night was discarded |
| [staging-switch-without-room-for-the-copy](staging-switch-without-room-for-the-copy.md) | A node with no room for a copy of its archive passed, and died after the point of no return |
| [staging-test-run-never-cuts-off](staging-test-run-never-cuts-off.md) | A test run never reached its cut-off if the banks' orders differed |
| [staging-unserved-folder-cannot-start](staging-unserved-folder-cannot-start.md) | A folder of release 5 that never served could not start after the switch |
| [staging-unstaged-nodes-vote-for-the-switch](staging-unstaged-nodes-vote-for-the-switch.md) | Nodes that unstaged during the test run still voted for the switch |
| [staging-wait-hangs-if-not-staged](staging-wait-hangs-if-not-staged.md) | `upgrade wait` did not exit 4 at a bank that had not staged the release |
| [status-forgot-an-absentee](status-forgot-an-absentee.md) | The status of a change forgot whom it waits for |
| [switch-moves-an-open-nights-approvals](switch-moves-an-open-nights-approvals.md) | A switch made orders move an open night's approvals |
| [switch-revives-a-lapsed-query](switch-revives-a-lapsed-query.md) | A new key revived a lapsed query, and lost an open one |
| [terms-and-reports-left-other-nights-files](terms-and-reports-left-other-nights-files.md) | `terms --out` and `filer report --out` left another night's files |
| [terms-deny-own-approval](terms-deny-own-approval.md) | `terms` denied the bank's own approval |
| [terms-miss-a-repeated-line](terms-miss-a-repeated-line.md) | The differences of terms left a line out |
| [test-of-a-schedule-raced-its-cut-off](test-of-a-schedule-raced-its-cut-off.md) | A test of a standing order raced its own cut-off |
| [tests-kills-starve-a-slow-machine](tests-kills-starve-a-slow-machine.md) | A test's kills starved the only quorum on a slow machine |
| [three-refusals-deny-a-counted-book](three-refusals-deny-a-counted-book.md) | Three refusals passed for "this book did not count" |
| [tokens-digest-has-no-salt](tokens-digest-has-no-salt.md) | Members could test guesses at another bank's token |
| [tokens-leavers-revoke-ended-a-later-token](tokens-leavers-revoke-ended-a-later-token.md) | A leaver's `token revoke --revision 1` ended revision 2 |
| [trial-run-opens-private-tables](trial-run-opens-private-tables.md) | `program run` saved private tables for all users to read |
| [unanswerable-requests-never-cease](unanswerable-requests-never-cease.md) | Requests for terms that nobody has never ceased |
| [unread-opening-erased-the-book](unread-opening-erased-the-book.md) | A book was erased because its opening could not be read |
| [upgrade-cancelled-night-called-interrupted](upgrade-cancelled-night-called-interrupted.md) | After the upgrade, a bank that had been down called a cancelled night interrupted |
| [upgrade-check-passes-read-only-keys](upgrade-check-passes-read-only-keys.md) | `upgrade --check` called a folder ready in which the node could not start |
| [upgrade-fingerprint-voids-unlisted-receipts](upgrade-fingerprint-voids-unlisted-receipts.md) | A roster's fingerprint in `may_interrupt` voided the receipts of nights that it did not list |
| [upgrade-full-disk-exits-2](upgrade-full-disk-exits-2.md) | A full disk at the upgrade exited 2, for which the unit never restarts the node |
| [upgrade-interrupted-receipt-is-lost](upgrade-interrupted-receipt-is-lost.md) | A lost disk took the receipt of a night that an upgrade had interrupted |
| [upgrade-lagging-member-hides-a-backup](upgrade-lagging-member-hides-a-backup.md) | An upgraded backup revived a revoked token and a cleared order, with no liar |
| [upgrade-night-denies-the-upgraded-order](upgrade-night-denies-the-upgraded-order.md) | Right after the upgrade from 0.3.0, `night` said that the bank had no standing order |
| [verdicts-book-given-up-before-the-cut-off](verdicts-book-given-up-before-the-cut-off.md) | A pending book was given up, and the night sealed, before the cut-off |
| [verdicts-quorums-abandon-was-overtaken](verdicts-quorums-abandon-was-overtaken.md) | A quorum's votes to abandon were all confirmed, and the night got a result |
| [verdicts-signed-night-could-not-be-abandoned](verdicts-signed-night-could-not-be-abandoned.md) | A night that one node had signed ahead could neither finish nor be abandoned |
| [verify-cancelled-night-breaks-the-chain](verify-cancelled-night-breaks-the-chain.md) | A cancelled night's folder failed `verify --chain` |
| [verify-chain-hides-what-is-unchecked](verify-chain-hides-what-is-unchecked.md) | `verify --chain` hid what it had not checked |
| [verify-named-cancelled-folder](verify-named-cancelled-folder.md) | `verify --chain nights/*` failed on a cancelled night's folder |
| [verify-named-discarded-folder](verify-named-discarded-folder.md) | `verify --chain` failed on a discarded night's own folder |
| [verify-public-column-on-a-banks-word](verify-public-column-on-a-banks-word.md) | `verify` took a public column on one bank's word |
| [waiting-querys-pads-hold-up-a-switch](waiting-querys-pads-hold-up-a-switch.md) | A waiting query's pads held up a new key |
| [waiting-reader-takes-late-books](waiting-reader-takes-late-books.md) | A night that waited for a kept one took late books |
| [was-counted-picks-a-bank-unwarned](was-counted-picks-a-bank-unwarned.md) | `was_counted` picked out one bank with no warning |
| [withdrawal-under-the-next-roster](withdrawal-under-the-next-roster.md) | A withdrawal that ran again under the next roster ended a later approval |
| [withdrawn-book-has-no-audit-line](withdrawn-book-has-no-audit-line.md) | The withdrawal of a book had no line in the audit log |
| [wrong-clock-lets-a-night-pass-a-timed-change](wrong-clock-lets-a-night-pass-a-timed-change.md) | A clock that was briefly wrong let a night pass a timed change |

## Of version 0.6.0, and of its fixes

| Entry | What went wrong |
| --- | --- |
| [absent-bank-lacked-older-tables](absent-bank-lacked-older-tables.md) | A bank that was down was not warned of older tables |
| [backup-made-a-book-look-withdrawn](backup-made-a-book-look-withdrawn.md) | After a restore, a book that was never withdrawn was read with tomorrow's layout |
| [bad-byte-in-a-shared-catalogue-stopped-every-start](bad-byte-in-a-shared-catalogue-stopped-every-start.md) | One bad byte in an old night's catalogue stopped the node at every start |
| [bad-byte-in-the-index-stopped-the-node](bad-byte-in-the-index-stopped-the-node.md) | One bad byte in a short result or record stopped the node for good |
| [certificate-subject-never-matched](certificate-subject-never-matched.md) | A subject that was copied as advised never matched its certificate |
| [change-of-banks-stopped-a-series-unannounced](change-of-banks-stopped-a-series-unannounced.md) | A change of banks stopped a series, and nothing said so before |
| [clock-ahead-ended-tokens](clock-ahead-ended-tokens.md) | A clock that was ahead by mistake ended tokens for good |
| [confirmed-change-lacked-its-detail](confirmed-change-lacked-its-detail.md) | With two persons, the audit log omitted what was decided |
| [consent-bank-names-a-peer](consent-bank-names-a-peer.md) | A bank named whose figure an output shows |
| [consent-cap-has-no-warning](consent-cap-has-no-warning.md) | A cap against the total, or a bank's own bins, had no warning |
| [consent-flags-probe-a-named-bank](consent-flags-probe-a-named-bank.md) | A bank could probe another through a flag that needed no consent |
| [consent-gridlock-measures-a-balance](consent-gridlock-measures-a-balance.md) | `gridlock` with other numbers measured a named bank's balance |
| [consent-guards-and-filers](consent-guards-and-filers.md) | Weak guards, and filers, had no warning |
| [consent-keep-hides-a-named-peer](consent-keep-hides-a-named-peer.md) | A keep and a query showed one named bank's figure |
| [consent-mended-order-takes-the-book](consent-mended-order-takes-the-book.md) | Mending an order without consent let its open night take the book |
| [consent-new-tables-show-books](consent-new-tables-show-books.md) | New tables published each bank's book |
| [consent-no-warnings-before-tables](consent-no-warnings-before-tables.md) | A series that was set before its first publication had no warning |
| [consent-one-bank-passes](consent-one-bank-passes.md) | Six programs with one bank's figure passed `approve --yes` (K217) |
| [consent-own-copy-of-tables](consent-own-copy-of-tables.md) | An order was judged on the bank's own copy of the tables |
| [consent-query-judged-on-blanks](consent-query-judged-on-blanks.md) | A daily query that named each bank's positions depended "on no bank's input" |
| [consent-tables-of-ones](consent-tables-of-ones.md) | Made-up tables of ones hid an output |
| [consent-top-picks-the-absent-bank](consent-top-picks-the-absent-bank.md) | `top` picked the bank that had missed another night |
| [consent-totals-over-peer-pick-a-bank](consent-totals-over-peer-pick-a-bank.md) | Two totals over `peer` showed a named bank's figure |
| [corrected-clock-revoked-tokens](corrected-clock-revoked-tokens.md) | Putting a slow clock right revoked valid tokens |
| [counted-correction-was-too-late](counted-correction-was-too-late.md) | A filer was told that its counted correction was too late |
| [crash-and-rotation-looked-like-tampering](crash-and-rotation-looked-like-tampering.md) | A crash and a rotation made an honest audit log fail for good |
| [cut-off-member-called-a-revision-in-force](cut-off-member-called-a-revision-in-force.md) | `publish` said that a replaced revision was in force |
| [damaged-terms-shut-a-bank-out](damaged-terms-shut-a-bank-out.md) | After damage to an open night's terms, the node refused its bank's book |
| [expired-certificate-went-on-working](expired-certificate-went-on-working.md) | An expired client certificate went on working |
| [extension-lost-at-a-change-of-banks](extension-lost-at-a-change-of-banks.md) | An extension was lost at a change of banks |
| [failed-read-erased-a-kept-night](failed-read-erased-a-kept-night.md) | One failed read of a kept night's name erased its sound shares |
| [fast-clock-spent-the-test-run](fast-clock-spent-the-test-run.md) | A clock that was ahead for a while failed the upgrade for everybody |
| [filer-could-not-make-a-layout](filer-could-not-make-a-layout.md) | A filer on a program of one's own could not make its layout |
| [filer-waited-for-a-night-that-could-not-open](filer-waited-for-a-night-that-could-not-open.md) | A filer waited without end for a night that could not open |
| [filers-job-exited-4-before-the-switch](filers-job-exited-4-before-the-switch.md) | Before the switch, a filer's job exited 4 for a night that was open |
| [filers-job-outwaited-its-day](filers-job-outwaited-its-day.md) | A filer's job waited for ever once its day had left the bulletins |
| [filers-wrong-clock-chose-tomorrow](filers-wrong-clock-chose-tomorrow.md) | A filer's clock that was wrong at the start put today's book into tomorrow's night |
| [floor-was-lost-through-release-6](floor-was-lost-through-release-6.md) | A filer's folder that passed to release 6 did not keep to its floor |
| [forged-audit-line-passed](forged-audit-line-passed.md) | A forged line passed `audit verify` |
| [formats-only-the-first-section](formats-only-the-first-section.md) | Only a number format's first section was looked at |
| [fresh-start-stayed-too-fast](fresh-start-stayed-too-fast.md) | After a fresh start, a thin uplink was sent too much for many seconds |
| [gateway-could-not-read-its-card](gateway-could-not-read-its-card.md) | The gateway's service could not read a copied card |
| [gateway-cut-a-slow-download](gateway-cut-a-slow-download.md) | A gateway cut off the end of a slow download |
| [gateway-without-a-way-out-was-kept](gateway-without-a-way-out-was-kept.md) | A node stayed with a gateway that reached no bank |
| [half-sent-record-blocked-recover](half-sent-record-blocked-recover.md) | A half-sent record kept `recover` from ever ending |
| [healthy-nodes-stayed-in-a-failed-test-run](healthy-nodes-stayed-in-a-failed-test-run.md) | Healthy nodes stayed in a failed test run, and no quorum served |
| [hidden-night-never-opened](hidden-night-never-opened.md) | A night that an outage or a test run hid never opened |
| [hidden-night-shut-its-filers-out](hidden-night-shut-its-filers-out.md) | A night that was hidden before the switch was certified without its filers |
| [hidden-query-read-the-night-before](hidden-query-read-the-night-before.md) | A hidden query ran by itself on the night before |
| [holiday-is-missed-during-a-change](holiday-is-missed-during-a-change.md) | A past holiday counts as a missed night while new terms lack a quorum |
| [idle-callers-used-up-the-files](idle-callers-used-up-the-files.md) | Idle callers made a node with 1,024 files exit |
| [kept-night-crossed-from-the-first-build](kept-night-crossed-from-the-first-build.md) | A kept night crossed the switch from 0.5.0 with no gate |
| [keys-case-beyond-ascii](keys-case-beyond-ascii.md) | Turkish, Greek and some German names missed their own capitals |
| [keys-check-digits-never-issued](keys-check-digits-never-issued.md) | The check digits 00, 01 and 99 passed in an IBAN |
| [keys-dates-and-lost-zeros](keys-dates-and-lost-zeros.md) | A key that a spreadsheet had made a date, or stripped of zeros, missed in silence |
| [keys-drive-the-terminal](keys-drive-the-terminal.md) | A secret key's control codes reached the terminal |
| [keys-floats-pass](keys-floats-pass.md) | Some floats passed as secret keys |
| [keys-footer-skip-drops-rows](keys-footer-skip-drops-rows.md) | `--footer skip` dropped the last secret keys if their amounts were faulty |
| [keys-layout-lets-a-row-pass-for-a-note](keys-layout-lets-a-row-pass-for-a-note.md) | A layout let a client's row pass in the place of its sample's note |
| [keys-layout-refuses-a-short-number](keys-layout-refuses-a-short-number.md) | One padded key in a layout's sample had every shorter number refused |
| [keys-lose-all-their-zeros](keys-lose-all-their-zeros.md) | Keys that had all lost their leading zeros missed in silence |
| [keys-lose-what-their-format-shows](keys-lose-what-their-format-shows.md) | A workbook's key lost the zeros and letters that its format shows |
| [keys-name-outside-a-table-of-codes](keys-name-outside-a-table-of-codes.md) | A plain name outside a table of coded keys was left out |
| [keys-numbers-stayed-on-a-stack](keys-numbers-stayed-on-a-stack.md) | The numbers of secret keys stayed on a node's stacks |
| [keys-on-a-further-sheet](keys-on-a-further-sheet.md) | Secret keys on a further sheet or above the header were left out |
| [keys-one-digit-hides-a-match](keys-one-digit-hides-a-match.md) | A key with a group of one digit missed its plain form |
| [keys-parts-joined-with-a-slash](keys-parts-joined-with-a-slash.md) | A key of two parts was written so that it read back as another |
| [keys-register-loses-names](keys-register-loses-names.md) | `reader label` left out names on a further sheet or above the header |
| [keys-total-row-becomes-a-key](keys-total-row-becomes-a-key.md) | A row of totals became a secret key |
| [keys-two-prints-are-set-aside](keys-two-prints-are-set-aside.md) | Two prints of one key in a book took it out of the matching |
| [keys-utf8-under-an-old-encoding](keys-utf8-under-an-old-encoding.md) | A UTF-8 book under an older encoding got other keys |
| [keys-warning-blames-the-catalogue](keys-warning-blames-the-catalogue.md) | A warning blamed the catalogue for rows that were set aside for their keys |
| [kubernetes-service-had-no-certificate](kubernetes-service-had-no-certificate.md) | No client could use the Kubernetes Service for the API |
| [latecomer-made-a-test-run-alone](latecomer-made-a-test-run-alone.md) | A node that was back during a test run then made one alone, and missed the switch |
| [layout-encoding-dropped-by-clients](layout-encoding-dropped-by-clients.md) | `submit` ignored a layout's encoding if the bytes were also UTF-8 |
| [layout-inferred-comma](layout-inferred-comma.md) | A sample's decimal commas made a later `1,500` into 1.50 |
| [layout-pins-columns-by-position](layout-pins-columns-by-position.md) | A layout pinned columns with coded names only by their position |
| [layout-pins-no-sheet-with-a-digit](layout-pins-no-sheet-with-a-digit.md) | A layout did not pin a sheet whose name had a digit |
| [layout-row-taken-for-the-total-line](layout-row-taken-for-the-total-line.md) | A file that was cut after a row without a label passed `total-lines` |
| [leaver-kept-the-positions-that-it-had](leaver-kept-the-positions-that-it-had.md) | A bank that left did not hand over the positions of a result that it already had |
| [leaver-lost-its-breached-groups](leaver-lost-its-breached-groups.md) | With over 4,096 groups, a bank that left could not store its last positions in groups |
| [listener-read-two-moments](listener-read-two-moments.md) | A restored member could call a filer a stranger |
| [listing-kept-nights-ended-the-node](listing-kept-nights-ended-the-node.md) | After one bad byte, each `tidewater kept` ended the node |
| [lost-orders-hid-an-open-night](lost-orders-hid-an-open-night.md) | After disks were lost in turn, a filer's job denied the series |
| [mended-chunk-left-old-nights-lost](mended-chunk-left-old-nights-lost.md) | After a shared chunk was mended, older nights stayed lost |
| [metrics-counted-a-screens-flags](metrics-counted-a-screens-flags.md) | The metrics gave the exact count of a screen's flags |
| [name-led-into-a-private-network](name-led-into-a-private-network.md) | A member could point its host name into another bank's network |
| [new-export-passed-for-the-next-days-book](new-export-passed-for-the-next-days-book.md) | A retry that exported its book again still went into the next night |
| [new-holiday-ended-the-retries-of-a-night](new-holiday-ended-the-retries-of-a-night.md) | A new holiday ended the retries of a refused night |
| [new-layout-stripped-the-labels](new-layout-stripped-the-labels.md) | After a change of layout, the daily job saved its hits without their keys and exited 0 |
| [night-by-hand-has-no-floor](night-by-hand-has-no-floor.md) | A series' night that was approved by hand had no floor |
| [no-relay-for-a-blocked-door](no-relay-for-a-blocked-door.md) | A bank whose door one member could not reach got no relay |
| [no-tunnel-on-a-slow-path](no-tunnel-on-a-slow-path.md) | No tunnel opened on a path with round trips above five seconds |
| [node-that-was-behind-refused-for-good](node-that-was-behind-refused-for-good.md) | A node that was catching up refused sound commands for good |
| [one-407-blocked-every-address](one-407-blocked-every-address.md) | A proxy's 407 for one forbidden address stopped all dials |
| [options-given-twice-or-split](options-given-twice-or-split.md) | A control total that was given twice was checked once, and a value could add lines to a layout |
| [order-confirmed-before-it-is-complete](order-confirmed-before-it-is-complete.md) | A confirmation set an order on terms that were not shown |
| [order-floor-resets-rights](order-floor-resets-rights.md) | A change of the floor reset the publisher's rights |
| [order-keeps-a-removed-reader](order-keeps-a-removed-reader.md) | A reader and `--keep` stayed when the whole order was set again without them |
| [order-keeps-its-short-text](order-keeps-its-short-text.md) | The same command gave one bank other terms (K223) |
| [order-takes-terms-not-shown](order-takes-terms-not-shown.md) | `schedule set` took other terms than those that it had shown |
| [order-until-agreed-moves-the-cutoff](order-until-agreed-moves-the-cutoff.md) | `--until-agreed` did not hold the old cut-off |
| [outdated-node-could-never-stage](outdated-node-could-never-stage.md) | A node that missed the switch could never stage if its order failed the check |
| [own-abs-passed-for-the-built-in](own-abs-passed-for-the-built-in.md) | A program's own `abs` passed for the built-in one |
| [page-left-things-unsaid](page-left-things-unsaid.md) | The status page misled in twelve small ways |
| [passing-read-fault-erased-sound-shares](passing-read-fault-erased-sound-shares.md) | A read fault that passed made a node erase its sound shares and log |
| [password-refused-with-401](password-refused-with-401.md) | A new proxy password was never fetched after a 401 |
| [past-holiday-became-a-missing-night](past-holiday-became-a-missing-night.md) | A past holiday became a missing night |
| [policy-withheld-a-querys-masks](policy-withheld-a-querys-masks.md) | A policy withheld a query's masks |
| [proxy-password-was-repeated](proxy-password-was-repeated.md) | A filer repeated a refused proxy password |
| [publish-hung-under-two-persons](publish-hung-under-two-persons.md) | `publish` hung for good if it needed a second person |
| [publisher-status-lost-tonight](publisher-status-lost-tonight.md) | `publisher status --missing` named nobody after a change of terms |
| [python-drops-keywords](python-drops-keywords.md) | Python dropped unknown keywords beside `program` |
| [python-filer-left-last-nights-proof](python-filer-left-last-nights-proof.md) | Python's `Filer.night` left last night's files if tonight's book was missing |
| [python-mark-vanished-between-two-looks](python-mark-vanished-between-two-looks.md) | Python's daily job raised `FileNotFoundError` beside another run |
| [query-read-an-older-night-after-a-new-cutoff](query-read-an-older-night-after-a-new-cutoff.md) | After a new cut-off, a query read an older night in place of a missed one |
| [query-waited-for-a-passed-over-night](query-waited-for-a-passed-over-night.md) | A query waited for a night that was passed over |
| [query-waited-for-the-change-that-ended-its-night](query-waited-for-the-change-that-ended-its-night.md) | A query waited for the change that ended its night |
| [receipt-outran-its-record-behind-a-backlog](receipt-outran-its-record-behind-a-backlog.md) | A receipt came before a quorum had its book's record |
| [receipt-proved-an-anonymous-report](receipt-proved-an-anonymous-report.md) | A bank's receipt proved who wrote an anonymous report |
| [recover-missed-a-result-that-was-due](recover-missed-a-result-that-was-due.md) | `recover` called a result lost that the bank would have discarded |
| [recover-waited-at-an-outdated-node](recover-waited-at-an-outdated-node.md) | `recover` did not say that a restored node must stage the release |
| [recover-waited-for-lost-tables](recover-waited-for-lost-tables.md) | `recover` never ended, and skipped the old nights, if an order's long tables were lost |
| [rejected-request-took-effect](rejected-request-took-effect.md) | A request that had taken effect could be rejected |
| [replaced-book-passed-the-audit](replaced-book-passed-the-audit.md) | A book that a correction had replaced passed the auditor's commands |
| [replaced-job-stripped-the-labels](replaced-job-stripped-the-labels.md) | A replaced job overwrote the correction's labelled table with a bare one |
| [report-showed-the-daily-query](report-showed-the-daily-query.md) | `report` showed the daily query, and no breach |
| [reports-from-an-iterator-were-dropped](reports-from-an-iterator-were-dropped.md) | Anonymous reports that came from an iterator were not filed |
| [requests-succeeded-without-a-line](requests-succeeded-without-a-line.md) | Requests succeeded with no audit line |
| [restart-erased-a-book-after-damage](restart-erased-a-book-after-damage.md) | After damage, the advised restart erased the only copy of the bank's book |
| [restart-forwent-the-indexs-space](restart-forwent-the-indexs-space.md) | A restart after a discard kept the index's space from the file system |
| [restarts-put-off-a-late-night](restarts-put-off-a-late-night.md) | Restarts put off a late night |
| [restored-filer-took-any-floor](restored-filer-took-any-floor.md) | A filer's folder that was restored from its first backup took any floor |
| [retry-after-midnight-took-the-next-night](retry-after-midnight-took-the-next-night.md) | A retry after midnight filed the same book into the next night |
| [retry-missed-a-book-after-midnight](retry-missed-a-book-after-midnight.md) | A retry in a new `--out` takes the next night if the first book came after midnight |
| [returning-bank-missed-the-open-night](returning-bank-missed-the-open-night.md) | A bank that was down never joined tonight after a change of terms |
| [room-approved-input-took-no-book](room-approved-input-took-no-book.md) | Approval took an input for which no book could be submitted |
| [room-cold-night-passed-its-reserve](room-cold-night-passed-its-reserve.md) | A healthy cold night took more disk than approval reserved |
| [room-correction-waited-for-a-place](room-correction-waited-for-a-place.md) | Dead and slow banks held every place for corrections |
| [room-dead-bank-filled-the-disks](room-dead-bank-filled-the-disks.md) | One dead or paused bank filled the others' disks, which ended their nodes |
| [room-deposit-killed-a-small-node](room-deposit-killed-a-small-node.md) | One bank's long tables killed another bank's small node at every start |
| [room-explain-left-out-the-reserve](room-explain-left-out-the-reserve.md) | `program explain` named a fifth of the disk that approval asked |
| [room-faults-took-stock-beyond-its-charge](room-faults-took-stock-beyond-its-charge.md) | Faulty banks could take a night's stock beyond its charge |
| [room-finished-night-killed-a-small-node](room-finished-night-killed-a-small-node.md) | A finished night with long terms killed a small node at every start |
| [room-floor-stalled-an-approved-night](room-floor-stalled-an-approved-night.md) | The floor of free space stalled a night that had been approved |
| [room-judge-kept-a-whole-delta](room-judge-kept-a-whole-delta.md) | A judge kept each short Δ that it had rebuilt, beyond the ledger's count |
| [room-larger-ask-ended-an-order](room-larger-ask-ended-an-order.md) | Asking for a lot at its worst ended the nights of an order that had run |
| [room-liars-records-filled-the-disk](room-liars-records-filled-the-disk.md) | Each liar could store about 5 GiB on every node, outside the budget |
| [room-liars-restarted-an-honest-deposit](room-liars-restarted-an-honest-deposit.md) | Liars could end the search for an honest bank's tables again and again, and a start read every deposit |
| [room-open-night-killed-a-small-node](room-open-night-killed-a-small-node.md) | A night that a quorum had opened killed a small node at every start |
| [room-preview-killed-a-small-node](room-preview-killed-a-small-node.md) | A preview of a register killed a small node |
| [room-process-limit-killed-a-node](room-process-limit-killed-a-node.md) | A node aborted under a process limit that approval called enough |
| [room-publication-killed-small-nodes](room-publication-killed-small-nodes.md) | One unreviewed publication killed every small node, at each start |
| [room-publication-passed-the-limit-of-cells](room-publication-passed-the-limit-of-cells.md) | An allowed publication took a night past 4,194,304 cells |
| [room-publication-passed-the-limit-of-terms](room-publication-passed-the-limit-of-terms.md) | An allowed publication took a night's terms past 256 MiB |
| [room-repairs-of-short-books-were-not-reserved](room-repairs-of-short-books-were-not-reserved.md) | Liars' open repairs of short books could pass a night's charge |
| [room-small-disk-never-got-its-turn](room-small-disk-never-got-its-turn.md) | A node with the disk for one night never ran the first sealed one |
| [room-small-node-did-not-say-why-it-takes-no-book](room-small-node-did-not-say-why-it-takes-no-book.md) | A node that could not afford a night gave no reason for a missing receipt |
| [roster-change-dropped-a-record-of-positions](roster-change-dropped-a-record-of-positions.md) | A change of roster right after a night dropped the record of its positions |
| [running-job-gave-up-after-a-lost-disk](running-job-gave-up-after-a-lost-disk.md) | A running daily job exited 2 after a lost disk, although its order had never changed |
| [saved-labels-keep-their-apostrophe](saved-labels-keep-their-apostrophe.md) | Saved labels kept the apostrophe that guards them in a spreadsheet |
| [slow-relay-was-kept](slow-relay-was-kept.md) | Two members kept a very slow relay |
| [spare-gateway-stopped-the-pod](spare-gateway-stopped-the-pod.md) | A spare gateway kept the pod from starting |
| [spare-gateway-was-kept-for-good](spare-gateway-was-kept-for-good.md) | Restarting gateways that have spares stopped the consortium |
| [staging-passed-a-bad-certificate](staging-passed-a-bad-certificate.md) | A certificate that had gone bad would stop a node only after the switch |
| [staging-passed-an-order-without-consent](staging-passed-an-order-without-consent.md) | Staging did not name an order that would lack consent |
| [stopped-python-filer-filed-anyway](stopped-python-filer-filed-anyway.md) | A filer's Python job that was stopped filed its book all the same |
| [subtotals-with-ids-or-the-opposite-side](subtotals-with-ids-or-the-opposite-side.md) | Subtotals passed if they had ids like the trades', or the opposite side |
| [switch-needed-more-disk-than-staging-checked](switch-needed-more-disk-than-staging-checked.md) | The switch needed more disk than `upgrade stage` checked |
| [switch-read-every-nights-catalogue](switch-read-every-nights-catalogue.md) | Staging and the switch read each night's catalogue anew |
| [table-overwrote-the-book](table-overwrote-the-book.md) | A result's table overwrote the bank's book of the same name |
| [timed-out-token-lost-its-secret](timed-out-token-lost-its-secret.md) | A token that timed out ended the old secret, and nobody had the new one |
| [trend-left-out-a-late-night](trend-left-out-a-late-night.md) | A trend left out a night that finished late |
| [two-filers-jobs-erased-one-draft](two-filers-jobs-erased-one-draft.md) | A filer's job whose book counted exited 2 beside another |
| [unfinished-change-lost-the-order](unfinished-change-lost-the-order.md) | A disk that was lost during `schedule holidays` took the confirmed order with it |
| [unfinished-reseal-destroyed-a-record](unfinished-reseal-destroyed-a-record.md) | A disk that was lost during `recover --reseal` destroyed a confirmed record at every peer |
| [unheard-book-took-a-new-layout](unheard-book-took-a-new-layout.md) | A repeated `submit` was read with a new layout after a lost disk |
| [unit-could-not-open-the-guides-door](unit-could-not-open-the-guides-door.md) | The guide's door kept the packaged node from starting |
| [unreviewed-filer-exited-1](unreviewed-filer-exited-1.md) | A filer that awaited its review exited 1 although its book counted |
| [until-agreed-did-not-hold-the-layout](until-agreed-did-not-hold-the-layout.md) | `--until-agreed` did not keep the old layout, and a short was certified as a long |
| [unused-gateway-refused-every-bank](unused-gateway-refused-every-bank.md) | A gateway that was not in use refused every bank |
| [upload-behind-a-proxy-never-ended](upload-behind-a-proxy-never-ended.md) | Behind a proxy, a filer on a thin line starved its own upload |
| [waiting-job-was-not-told-of-the-policy](waiting-job-was-not-told-of-the-policy.md) | A waiting job was never told that the policy held its book back |
| [withdrawn-layout-came-back](withdrawn-layout-came-back.md) | After a lost disk, a book was read with the layout that the bank had withdrawn |
| [workbook-writer-checks-no-lengths](workbook-writer-checks-no-lengths.md) | The workbook's writer checked neither a sheet's name nor a text's length |
| [yesterdays-job-overwrote-todays-files](yesterdays-job-overwrote-todays-files.md) | Yesterday's job overwrote today's proof and report |
