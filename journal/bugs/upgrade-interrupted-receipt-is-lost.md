# A lost disk took the receipt of a night that an upgrade had interrupted

- **Found by** a tester (a model), on real processes.
- **How it showed.** `receipt` gave it after the flag day, and exited 4 after a lost disk.
- **Cause.** A node finds its receipts by its list of submissions, which was on that disk, or by a certificate, which such a night lacks. Only a certificate led it to make the record of an earlier release's receipt, too.
- **Fix.** It records the receipts of the nights that an earlier roster left unrun, and looks for an interrupted night's among those that have come back. Until its records have, it says that it is catching up.
- **Test.** `test_an_interrupted_nights_receipt_outlasts_a_lost_disk`.
