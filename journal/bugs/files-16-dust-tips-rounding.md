# With `--round` a workbook's dust moved an amount by a cent

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** `1000000.1 - 1000000` was rounded down to 0.09.
- **Cause.** Dust was dropped only after a refusal for too many places, which `--round` prevents.
- **Fix.** It is dropped first, also from a half or a smaller part of a cent.
- **Tests.** `dust_tips_no_rounding`.
- **Cost.** None.
