# A second reading of the tests that changed in 0.6.1

The reader is a model that wrote none of these changes, and it built and ran nothing. It compared commit 3c295ba8 with 891610e4. Later commits may have mended what follows.

## Tests that are weaker

| Test | What was lost | Was the old one wrong? |
| --- | --- | --- |
| The hidden night in `test_night.py` | No test runs the night with a new `--cutoff` and sees a waiting `submit` finish. Nights with filers still need that step. | Only in requiring that step for every night. |
| `a_long_cold_night_among_seven_banks_stays_within_its_reserved_disk` | It is gone with known issue 169. That night was not run again, and its successor checks an estimate for four banks. | Yes, as its peak came from the old engine. |
| The test of known issue 170 | It tries 21 new timings, but no longer the one that first failed. | No, but one timing was too few. |
| The simulator's check of erasure | It excuses `record-arriving/` in every run, so it would miss a leak there. | No. The table is new. |
| `test_the_nodes_key_alone_opens_nothing` | Any failure of `receipt` now passes, even that of an unavailable node. | It needed a change for the new exit code. |

## Tests that are as strict, or stricter

| Tests | Reason |
| --- | --- |
| The late night across restarts, the damaged index, the damaged chunk, the restored node's proof and the label with a slash | Each pinned a bug, and now pins the right behaviour as closely. |
| The repeat without an order in `test_layouts.py` | It refused a job whose order had never changed, which was wrong. A job that names order 0 is still refused. |
| The tests of the switch | They start from 0.5.1, since 0.5.0 can no longer stage. One bank still catches up from 0.5.0. |
| The history's recorder | It takes `not-yet` where it took `taken`, and still not for a cleared order. |
| The simulator's disks | The engine learns how much space is left, as on a real node. |
| Programs' summaries, the audit log's fuzzer, client certificates and `test_switched_reports.py` | They demand more than before. |
| Tests of series, filers' floors, a leaver's proof and a name on loopback | Their setup takes a step that is now required, and their assertions stand. |
| All others | They follow changes of names, types, files or mocks. The test of a write to a hung node has only moved. |

## Tests that replace testers' scripts

| Test | Verdict |
| --- | --- |
| `test_no_night_settles_a_filers_floor` | It is stricter, since it also tries a lower floor and a folder like those of 0.6.0. |
| `test_a_filer_that_awaits_its_review_is_told_that_its_book_counted` | It is slightly weaker. It stops the waiting job and checks a rerun, where the script checked that job's own exit and the status `counted`. |
| `test_switch_conditions.py` | It is as strict, since it refuses the staging that the script needs. It does not try going back to 0.5.0 after a passed test run. |
| `test_only_the_seed_proves_who_wrote_an_anonymous_report` | It is stricter. The guesser gets the true tags and words, and the true seed is the control. |
| `test_the_gateways_unit_reads_a_card_that_root_has_copied` | It is stricter, since it runs the unit's own preparation and sees the port open. |
| `test_the_pods_certificate_is_for_the_name_that_its_service_gives_it` | It is slightly weaker. It inspects the certificate, where the script had a client call the node by name. |

## New and rewritten limits

| Limit | Verdict |
| --- | --- |
| Subtotals with ids like the trades' | The argument holds, since a sound book can be the same file. |
| A net with the opposite side | It holds for the same reason. |
| Respelled secret keys | It holds for placeholders, and for a file without a layout. The journal does not argue the case of `2030.1` in a text file, though the same reason applies. A column that has lost all its zeros is an open bug where there is a layout, which could pin the keys' width as `code-digits` pins a code's. |
| The space for records | A cap is unavoidable, but the missing warning is an open bug. The row says to heed the alert, which measures only the 1 GiB. A bank that fills a smaller share gets no receipts and no alert, and the journal says that a new message would tell it. |
| The space for long tables | It holds, since no node can tell a needless order from a real one. |
| A result that is wrongly called lost | This is an open bug, since the journal names a design that ends it: a record for each result. The row also understates it. A dated name is excused only two days after the term, and only while its order stands. |
