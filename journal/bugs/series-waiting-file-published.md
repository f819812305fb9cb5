# A publisher's waiting file undid a later one

**Found by** a tester (a model), on real processes.

**How it showed.** A limit that the publishing member had lowered came back when new terms got their quorum.

**Cause.** The file in its waiting order was published only then, under that order's revision, or that of a later order with no file.

**Fix.** The ledger notes which order the member had when it last published. That order's file is no publication, and no later order takes it over.

**Test.** `test_a_publishers_waiting_file_undoes_no_later_one`.
