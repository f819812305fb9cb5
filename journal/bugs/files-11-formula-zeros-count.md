# Formulas that were never calculated counted as zeros

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** A workbook without `fullCalcOnLoad` filed all zeros. Sides that were such formulas read as 0, so a short was added as a long.
- **Cause.** Only that flag marked a workbook as stale, and only columns that are read were looked at.
- **Fix.** A zero is also doubted without `calcPr`, with `forceFullCalc`, if it is spelled `0.0`, or if its column has no other number. The later cells of an array formula count as formulas. Columns named as sides, currencies or dates are checked too.
- **Tests.** `a_zero_is_believed_only_of_a_spreadsheet`. Its workbooks are edited XML: no other library's output was tried.
- **Cost.** A book whose formulas are all truly zero must be saved as values. A stale result that is not zero cannot be seen.
