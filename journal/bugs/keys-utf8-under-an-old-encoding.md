# A UTF-8 book under an older encoding got other keys

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Under `windows-1252`, `Müller` became `MÃ¼ller`, and a twice financed invoice was not found.
- **Cause.** An older encoding takes nearly any bytes, and no catalogue showed the garbled label.
- **Fix.** A file that is UTF-8 beyond chance is refused under another encoding. So is a key with U+FFFD, a `?` between letters, or UTF-8 that was read as windows-1252. `CAFÉ’S` in windows-1252 is valid UTF-8 too, and a second tester found that so are `Ó’Briain` and `MALMÖ–LUND`. So a lone letter of a rare script does not count.
- **Tests.** `utf8_is_not_read_under_an_older_encoding` and `a_key_that_an_export_has_garbled_is_refused`.
- **Cost.** A UTF-8 book under a layout with an older encoding is refused, even if only an ignored column has such letters.
