# A book's net and gross were in the request's address

- **Found by** a model acting as a tester.
- **How it showed.** A proxy logged `expect_net=731946.28`.
- **Cause.** One file's options all went in the query, as did a layout and its range.
- **Fix.** Python, and the command which did the same, send a book with totals or a layout as JSON. The API takes options in the header `Tidewater-Options` too, which `new_layout` uses and the manual advises. The query still takes them, since a refusal would come after the log's line.
- **Tests.** `test_no_figure_is_in_the_address_that_a_proxy_logs`, `test_control_totals_are_taken_from_a_header`.
- **Cost.** As JSON, a file that is not ASCII takes a third more of a request's 256 MiB.
