# `--date` checked nothing if the session had no dashed date

- **Found by** a model acting as a tester.
- **How it showed.** A book of 20300130 got a receipt for `clearing-20300131`.
- **Cause.** With no night known, rows were only compared with each other. A name with two dates gave its first.
- **Fix.** A name may also spell its one date as eight digits. Otherwise the book needs `--expect-date`.
- **Tests.** `a_sessions_book_is_never_taken_with_its_date_unchecked`.
