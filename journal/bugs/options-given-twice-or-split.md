# A control total that was given twice was checked once, and a value could add lines to a layout

- **Found by** a model acting as a tester, as a lead.
- **How it showed.** Only the last `expect_net` of a request counted. A side with a line break wrote lines of its own into a draft, and Python split a layout at U+2028.
- **Cause.** Each value replaced the last, and nothing checked what went into a line.
- **Fix.** Two values for one option are refused, and so is a line break in a draft's value. Python splits lines as the node does.
- **Tests.** `an_option_with_one_value_is_not_given_two`, `a_samples_value_adds_no_line_to_its_layout` and `test_bytes_that_are_all_ascii_are_left_to_a_layouts_encoding`.
- **Cost.** None.
