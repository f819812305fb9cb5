# The new checks refused plain books

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** Longs beside a cash row, a total return swap as large as the trade above, a `NULL` comment, sizes S, M and L, and sort codes each needed `--ignore`.
- **Cause.** Each looked like a pair of sides, a subtotal or several dates.
- **Fix.** A blank beside longs is no side, `Total Return` is no total, and a column of remarks marks no sum of one row. More names are known as scales, codes and a trade's own dates.
- **Tests.** `plain_books_need_no_option`.
- **Cost.** Under other names such columns still need `--ignore`. The rule for blanks [gave wrong sums, and was taken back](files-blank-beside-longs.md).
