# A filer with a receipt of 0.4.0 can exit 6 after the switch

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** One call in each of three runs said that an honest listener had no sound proof. There was no control, and the harness is not ruled out.
- **Cause.** Not traced. It may be the proof without a leaf in `listener/standing.rs`.
- **Fix.** None yet.
- **Tests.** None.
