# Two prints of one key in a book took it out of the matching

- **Found by** a model acting as a tester, on real processes, before the release.
- **How it showed.** A lender had `12.345.678/0001-95` and `12345678/0001-95`. Both rows were set aside, and another lender of that invoice was told 0.
- **Cause.** A new guard took any two groupings of the same digits for two keys.
- **Fix.** The guard is gone. To spare only a print with fewer breaks would still have let a seller hide an invoice from all other lenders, by handing it in twice.
- **Test.** `two_prints_of_a_key_in_one_book_still_match_another_banks`.
- **Cost.** `12-345` and `123-45` in one book are added up, as in release 7. That is part of known issue 231.
