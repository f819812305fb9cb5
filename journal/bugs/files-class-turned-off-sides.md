# A name with `class` and one third value turned off the check for sides

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** Long 900, Short 800 and Buy 5 under `position_class` were certified as 1,705.00. The tester also saw `Sell Protection`, `Pay Fixed`, `Liabilities`, `Net Short` and `is_short` flags added in silence.
- **Cause.** Under the name of a scale, any third value excused the whole column. The phrases and flags were unknown.
- **Fix.** A scale excuses only its own steps: initials, and under names such as `tenor` also long and short. The phrases and flags are known.
- **Tests.** `sides_are_known_in_phrases_flags_and_classes`.
- **Cost.** More books need `--negate` or `--ignore`. Sides are still known from lists of words, so others remain unseen, as does a flag such as `is_long` that is false in every row.
