# A frame's text was read with a point, whatever its layout said

- **Found by** a model acting as a tester.
- **How it showed.** `1.500` was 1.50 under `decimal = comma`.
- **Cause.** The client always stated a point, for the sake of the numbers that it spells.
- **Fix.** It does so only if it has spelled one, and then marks text such as `1.500` as unreadable. An option with each column's type lost: a node that has yet to switch releases would refuse every frame.
- **Tests.** `test_text_in_a_frame_has_its_layouts_decimal_mark`.
- **Cost.** Such text may need `decimal="point"`.
