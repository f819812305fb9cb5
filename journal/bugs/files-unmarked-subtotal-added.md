# A subtotal without any mark was added

- **Found by** a model acting as a tester, and listed as a known issue.
- **How it showed.** 123.45, 678.91 and 802.36 for one cell gave 1,604.72.
- **Cause.** A sum was looked for only in rows that another column marked.
- **Fix.** The amounts can show it. A book is refused if the first or last row of most cells with several rows is the sum of the others, unless chance would give that more than once in a thousand times. That chance is judged by each total's size, in the largest step that divides all its rows.
- **Tests.** `a_subtotal_without_a_mark_is_known_by_its_digits`.
- **What lost.** Refusing any row that is the sum of two others: 1m, 1m and 2m are ordinary trades.
- **Cost.** A book of that shape needs `--ignore amount`. [Round or few subtotals still pass](open-files-that-look-sound.md).
