# A single figure saved as `name,value` counted as zero

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** `capital,1200.50` gave 0 rows and a receipt.
- **Cause.** The row had the only wanted name, so it passed for a bare header.
- **Fix.** That of [lost line ends](files-2-lost-line-ends-nil-return.md): a header without rows may have no amount among its names.
- **Tests.** `a_figure_beside_its_name_is_no_nil_return`.
- **Cost.** None.
