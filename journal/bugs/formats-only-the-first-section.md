# Only a number format's first section was looked at

- **Found by** a model acting as a tester, as a lead.
- **How it showed.** `[<0]0.00;0.00" Cr"` passed for a plain format, and a euro sign in a later section passed for dollars.
- **Cause.** The parser stopped at the first semicolon.
- **Fix.** The sign comes from whichever sections show positive numbers, and the currency from those and the negative one.
- **Tests.** `a_formats_later_sections_count_too`.
- **Cost.** None.
