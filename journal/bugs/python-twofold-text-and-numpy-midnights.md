# Python misread padded text and NumPy's midnight, and refused `UST 4.125`

- **Found by** a tester (a model).
- **How it showed.** A `datetime64` midnight in `where` added two snapshots. Padded `1.500` was 1.50 under a decimal comma. A cell with three places was refused.
- **Cause.** The option was spelled as a day. And the client guessed by a pattern which text is a number, although only the node knows the columns and the symbol.
- **Fix.** A `datetime64` is a day or a moment by its unit. The client marks the caller's text with a rare space, and the node refuses it only as an ambiguous amount. A new option or a visible mark lost, since a node of 0.4.0 would refuse or set aside sound rows.
- **Tests.** `test_a_midnight_of_numpy_is_one_moment`, `test_text_in_a_frame_has_its_layouts_decimal_mark`, `test_a_label_may_look_like_a_number_of_either_mark`.
- **Cost.** A node that still runs 0.4.0 reads such text with a point, as it always did.
