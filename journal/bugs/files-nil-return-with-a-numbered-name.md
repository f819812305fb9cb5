# A nil return was refused for a column named `dv01_usd`

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** The bare header `cell,amount,dv01_usd` was taken for a file that had lost its line ends.
- **Cause.** A name with both digits and a currency passed for an amount, as `USD 12` should.
- **Fix.** Digits that follow the letters of a word which is no currency are part of a name.
- **Tests.** `a_nil_return_is_a_bare_header`.
- **Cost.** None. A name with over two digits, such as `FY2030`, is still refused there, with its cause.
