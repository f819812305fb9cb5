# The gateway's service could not read a copied card

**Found by** a tester of 0.6.0, which was a model, on real processes.

**How it showed.** The gateway exited 1 every second with "Permission denied".

**Cause.** A card has mode 600, a copy keeps that, and the unit's user owns no file.

**Fix.** The unit makes the cards readable before it starts. To write cards with another mode would not have helped those that exist.

**Tests.** `test_the_gateways_unit_reads_a_card_that_root_has_copied`, which fails on 0.6.0. Systemd was not run.
