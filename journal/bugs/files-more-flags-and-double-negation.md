# Shorts counted as longs under more names, and `--negate` could make both sides negative

- **Found by** a model acting as a tester, as a lead from `check`.
- **How it showed.** `short`, `is_short_position`, `short_sale_flag` and `side_id` were not known as sides. `--negate side=CR` beside negative `DR` rows made every row negative.
- **Cause.** Flags were known by two exact patterns, and `--negate` looked only at its own rows.
- **Fix.** A flag is a side's word among words such as `is`, `flag` and `position`. `--negate` is refused if over two thirds of the other rows are negative.
- **Tests.** `sides_are_known_in_phrases_flags_and_classes`, `negate_does_not_make_both_sides_negative`.
- **Cost.** Such books need `--negate` or `--ignore`. A list of names can never be whole.
