# A sample's decimal commas made a later `1,500` into 1.50

- **Found by** a model acting as a tester, as a lead.
- **How it showed.** An English export passed under a German sample's layout.
- **Cause.** `layout new` saved the mark as the option `decimal`, which ends all doubt.
- **Fix.** Under a pinned layout such an amount is ambiguous, unless the layout also has `decimal-mark = comma`. `layout new` writes that if a person stated the mark.
- **Tests.** `a_samples_commas_do_not_make_a_later_thousand_into_one`.
- **Cost.** An export whose amounts are all like `1,500`, with a decimal comma, must run `layout new` again.
