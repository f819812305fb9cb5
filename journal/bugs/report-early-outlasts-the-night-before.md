# A report that was read before its night before was back stayed wrong

- **Found by** a model acting as tester, on real processes.
- **How it showed.** After a lost disk, the one member that still kept the night before was down. A report that was read meanwhile lost its unconfirmed breaches for good, and so did later ones.
- **Cause.** A result that the node still asks for passed for a discarded one, and the report was saved.
- **Fix.** The node notes which night such a report lacks, and makes it and the later ones again once that is back. Not saving it would have lost what later reports rest on, if the night never came back.
- **A second tester** found that this also dropped other series' saved reports, which may not be made again. Only that series' go now. No test of ours shows that, but the tester's script did.
- **Test.** `test_a_report_is_made_again_once_its_night_before_is_back`.
- **Cost.** One small table, `awaited-night`.
