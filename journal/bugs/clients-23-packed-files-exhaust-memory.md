# One preview of 8 MB made the node abort

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** 24 gzipped tables of 250 MiB each were all unpacked and held.
- **Cause.** The limit held for each file alone.
- **Fix.** A request's files share the limit, and unpacking stops with the file that passes it. So at most twice the limit is held.
- **Tests.** `gzip_and_other_encodings_are_read`.
- **Cost.** A book's files may have 256 MiB together, where each could before.
