# A number in lakhs, a subtotal after a zero and a long id slipped past the new checks

- **Found by** a model acting as a tester of those checks.
- **How it showed.** An unquoted `12,34,567.50` was read as 12. A subtotal was added if its cell's first row was 0. A known id of 40 digits without its leading zero was set aside, which was new.
- **Cause.** Only pairs of fields were joined. Roundness was judged by one row, which any step divides if it is 0. The parser of amounts gives up at 39 digits.
- **Fix.** Runs of fields are joined, all of a cell's rows give its step, and longer numbers are compared by their digits. An id that a spreadsheet has cut to 15 digits is known too.
- **Tests.** New rows in the three checks' tests in `twofold.rs`.
- **Cost.** None.
