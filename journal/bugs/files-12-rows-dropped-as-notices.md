# Rows with another separator were dropped as notices

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** Quoted rows with semicolons, or rows with tabs and a joined key, vanished below a blank line.
- **Cause.** A notice was any line in which a rough split found no label, and which had five words or no final number.
- **Fix.** A notice must read as a sentence: no tab, no separator without a space after it, no number set apart, and no label beside a number. The totals count titles and notices.
- **Tests.** `a_row_with_another_separator_is_no_notice`.
- **What lost.** Refusing a line with the header's width: one comma in a sentence gives two fields.
- **Cost.** A notice such as `Risk|Internal` is refused.
