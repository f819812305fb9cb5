# A newcomer fell back on its own file, and the night never opened

- **Found by** a model acting as a tester, on real processes with the WAN's delay.
- **How it showed.** A bank joined in the last quarter before a cut-off while another was down. It approved its own, older catalogue before it saw the others' approvals, and never moved.
- **Cause.** The last quarter's rule sends every order to last night's tables, and assumes that all have the same. A newcomer has none, and used its own file.
- **Fix.** A bank that has no last night, and no result of an earlier roster, takes in the last quarter the terms that most *other* banks have approved, if they are t+1 and its order may take them.
- **A wrong guess.** Applying the halfway rule to newcomers fails: t liars and the newcomer itself make its own file look backed. Applying the new rule to every bank without a last night would stall an order's first night, on which followers must go back to their files.
- **Test.** `a_newcomer_gives_up_its_own_file_however_the_banks_are_split`, which tries every split of seven banks.
- **Cost.** None. A newcomer that follows nobody still takes only its own catalogue, as the manual says.
