# Any number of sessions could have stock at once

- **Found by** a model acting as a tester, on real processes.
- **How it showed.** 24 nights were opened and then filed for. All 24 made stock, where the manual promises 8.
- **Cause.** A session with a quorum of books kept or regained a place without regard to how many were taken.
- **Fix.** Only the first 8 have a place: the sealed in their order, and then those with books. The rest are queued, and seal as usual. Places are shared out after each commit's seals, and lots open after that.
- **Test.** `a_backlog_of_nights_makes_stock_for_only_so_many_at_once`.
- **Considered and dropped.** Letting 8 unsealed sessions keep their places would block a ninth that seals first, and with it every result.
- **Cost.** A queued night makes its stock later, and a night that seals may take the place and the stock of an unsealed one.
