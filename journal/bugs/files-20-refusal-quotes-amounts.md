# A refusal quoted amounts

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** The columns that a file was said to have included `cell900.25` and `USD 1234.56`. `USD1234` was quoted as an unknown cell.
- **Cause.** Any field that started with a letter passed for a name.
- **Fix.** A listed name is cut at its first digit. A short label with digits is quoted only if its row has an amount elsewhere, and it has no currency's code.
- **Tests.** `a_refusal_quotes_no_amount_as_a_name`.
- **Cost.** `Label1` is listed as `Label…`.
