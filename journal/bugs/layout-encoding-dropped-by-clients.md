# `submit` ignored a layout's encoding if the bytes were also UTF-8

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** Books in ISO-2022-JP and short ones in GBK got garbled keys. UTF-16 without its mark was refused.
- **Cause.** Both clients sent such bytes as `text`, which the node takes for UTF-8.
- **Fix.** Only printable ASCII goes as text. To send all as base64 would have cut the largest book by a quarter.
- **Tests.** `bytes_that_happen_to_be_utf8_are_left_to_the_layouts_encoding` and `test_bytes_that_are_all_ascii_are_left_to_a_layouts_encoding`.
- **Cost.** The command's request is a third longer for a book that is not ASCII, as Python's was.
