# A warning blamed the catalogue for rows that were set aside for their keys

- **Found by** a model that reviewed secret keys.
- **How it showed.** A night without a catalogue warned of "cells that the catalogue lacks".
- **Cause.** The warning had one text.
- **Fix.** Only the clearing job's warning names the catalogue.
- **Tests.** `test_a_bank_and_a_reader_label_their_rows_and_no_node_keeps_a_key`.
- **Cost.** None.
