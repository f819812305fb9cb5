# A workbook of 826 kB killed the node

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** Twenty sheets that repeated one long text took 256 MiB each. Thirteen million rejects took 4.7 GB.
- **Cause.** All sheets were read before their sizes were added. Each reject was kept as several strings.
- **Fix.** Sheets are read one at a time against one running total. Rejects become CSV in batches, up to 256 MiB.
- **Tests.** `sheets_share_one_limit`, `many_rejects_are_all_given_back`.
- **Cost.** More rejects than that are refused.
