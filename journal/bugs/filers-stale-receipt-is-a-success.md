# A repeat in a cancelled night was told "accepted"

- **Found by** a model acting as a tester.
- **How it showed.** The only listener was cut off, or all that answered lied.
- **Cause.** A receipt of any age was a success, unless some listener contradicted it.
- **Fix.** A repeat draws a challenge, and succeeds only on a quorum's signatures over that and the receipt. Members sign only for the newest book of a live night. For a filer that gives no challenge, a listener gathers the receipt anew for each answer. To ask for t+1 listeners' word would have failed every filer that lists one.
- **Test.** `test_a_listener_with_no_links_confirms_no_book_of_a_cancelled_night`, `the_receipt_of_a_cancelled_night_is_no_success_with_one_honest_listener_among_liars`.
- **Cost.** A repeat in an open night needs a quorum, and a round of signatures. Members have a new request.
