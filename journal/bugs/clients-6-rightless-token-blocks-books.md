# One request by a token without rights blocked every large book

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** A long poll with an empty chunked body held the one turn for large bodies. A book of 2 MB waited behind it until the cut-off had passed.
- **Cause.** Any body of unknown length counted as large, on any route, and kept its turn until the answer. All requests shared that turn.
- **Fix.** Books, changes and previews each have their own turn, and only a token with the right to send a kind reaches its turn. A body takes it only once it is known to be large. Other routes take 1 MiB at most. A body must keep up 16 KiB/s.
- **Tests.** `a_large_book_passes_a_poll_with_a_body_and_a_preview_that_stalls`, `a_route_that_takes_no_file_refuses_a_large_body_at_once` and `a_body_that_trickles_is_cut_off`.
- **Cost.** Three large bodies can be in memory at once, where one could.
