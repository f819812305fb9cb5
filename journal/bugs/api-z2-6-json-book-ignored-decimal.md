# `?decimal=comma` was ignored beside a JSON book

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** `"1,250"` was filed as 1250.00.
- **Cause.** The option was among those allowed beside a JSON body, and nothing applied it.
- **Fix.** It is refused, like every other option that belongs to a file.
- **Test.** `test_a_json_book_takes_no_option_from_the_query`.
- **Cost.** A script that sent it must move it into each file.
