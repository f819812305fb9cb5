# An unquoted 1,234.50 in the first row was read as 1

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** Under `cell,amount,comment`, the row `acme/fx,1,234.50,` counted as 1.00 in a result that verified. A catalogue's limit did the same.
- **Cause.** The first row set the width that padding may have, even if it was wider than the header. Later rows of either width then passed.
- **Fix.** If any row is wider than the header, all must be as wide. Even then a row is refused if two neighbouring fields, up to the last that is used, spell one number or one name.
- **Tests.** `an_unquoted_comma_is_no_padding`.
- **What lost.** Joining only the amount with the next field: a comma in an earlier column moves the amount too.
- **Cost.** A file that pads only some rows is refused. So is a padded row such as `acme/fx,900,5,`, which may mean 900,5.
