# A past holiday counts as a missed night while new terms lack a quorum

- **Found by** a model that tested [the fix for past holidays](past-holiday-became-a-missing-night.md). It is open, as known issue 335.
- **How it shows.** On the evening of a publisher's holiday, two of four banks set a new floor without `--until-agreed`. A query of the last night is certified blank, where it should read the day before. That ends once the new terms have a quorum.
- **Cause.** `published_holidays` goes by the series that the order follows, and terms without a quorum follow none. So those banks tell the ledger that the holiday's night was missed.
- **Way out.** Take past holidays from the series of that prefix, whatever the order's terms. It has not been tried.
- **Test.** There is none yet.
