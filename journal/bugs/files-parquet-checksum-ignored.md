# A Parquet page that failed its checksum was filed

- **Found by** a model acting as a tester.
- **How it showed.** With one bit changed, 90,025,123 was certified as 85,830,819.
- **Cause.** The library checks pages only with its feature `crc`, which was off.
- **Fix.** It is on, and Python writes checksums for its frames.
- **Tests.** `test_a_page_that_fails_its_checksum_is_refused`.
