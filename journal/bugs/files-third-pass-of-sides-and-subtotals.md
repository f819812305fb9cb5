# More shorts counted as longs, and the last fixes misread or refused some files

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** Rounded subtotals of cells with one trade were added, and a catalogue's second sheet with a review date passed for a log: both were new. Flags as 1 and 0, `t` and `f`, `FALSCH`, under `ISSHORT` or below some blanks were missed, as was `--negate` on sides in two files. Four ordinary books were newly refused.
- **Cause.** Rounding was allowed only for sums of several rows. Any column of dates made a log. A bare flag was recognised in mid-file, and an unknown word was taken for yes. Four rules were drawn too wide.
- **Fix.** One row may be rounded too. A log has its dates where the table has its columns. A flag's values are judged at the end, and a word that is not known counts for the shorts. The four rules are narrower.
- **Tests.** New rows in the tests of `layouts.rs`.
- **Cost.** `--negate` is refused for a file whose only side is the other one and mostly negative. The lists of words can never be whole.
