# Some floats passed as secret keys

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** The stored number 2030.1, typed as `2030.10`, matched another invoice. So did `4 711,00`.
- **Cause.** A stored float was refused only if it was long, and text only with points and commas between its thousands.
- **Fix.** Any stored fraction is refused, also in Python's rows, and so is a float's text in every grouping. So are a formula's escapes, a day that is stored as a time with a zone, and Polars' 128-bit integers in Parquet.
- **Tests.** `a_key_that_was_a_float_is_refused` and `test_a_frames_key_that_its_type_respells_is_refused`.
- **Cost.** Python's rows take three more bytes for each float with a fraction.
