# Python changed identifiers, and spelled options otherwise than the frame

- **Found by** a model acting as a tester, on real nodes.
- **How it showed.** `Decimal("1.10")` counted in the cell `1.1`. `negate={"sign": -1}` missed `-1.0`, and a `Timestamp` in `where` matched nothing. A float32 of 0.1 was rounded up to 0.11.
- **Cause.** Zeros were stripped in every column, options went through `str`, and narrow floats were widened before they were spelled.
- **Fix.** Zeros stay, options are spelled as fields are, and a narrow float keeps its own shortest spelling. The node takes `-1.0` for `-1`, and refuses a `negate` that matches nothing beside an unknown value.
- **Tests.** `test_a_decimal_identifier_keeps_its_zeros`, `test_an_option_finds_the_value_that_the_frame_holds`, `test_a_narrow_float_is_rounded_as_it_is_shown`.
- **Cost.** A frame whose `Decimal` identifiers relied on the stripping is refused for unknown cells.
