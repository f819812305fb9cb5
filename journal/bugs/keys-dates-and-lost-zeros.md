# A key that a spreadsheet had made a date, or stripped of zeros, missed in silence

- **Found by** a model that reviewed secret keys.
- **How it showed.** `1-15` became `2030-01-15`, and `00004711` became `4711`. Keys across the top of a file were quoted in its refusal.
- **Cause.** Each key was judged by itself, without its type. The review thought that no reader could tell.
- **Fix.** A date among other keys is refused, and so is one whose format lacks the day or the year, and a stored number among padded keys. A refusal for a missing header quotes nothing. A column that has lost all its zeros, and a placeholder such as `unknown`, stay limits: each is also a sound list.
- **Tests.** `a_key_that_a_spreadsheet_has_made_a_date_or_stripped_of_zeros_is_refused` and `no_message_or_draft_quotes_a_client`.
- **Cost.** That refusal no longer lists the columns that it found.
