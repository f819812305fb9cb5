# A bank that is removed while it is away cannot fetch its last results

- **Found by** the developers, by reading.
- **How it shows.** A bank files, goes down, and is replaced. Its node learns that it has left, and has no result of the night in which its book counted.
- **Cause.** Under an earlier roster a node only tells callers what came next. Only the engine serves and fetches results, and only among members of the roster in service.
- **Why it is open.** A fix is possible, and was only designed. Members would serve documents of up to 256 MiB over retired links, with a ration of their own, to a bank that may have been expelled for lying or for a stolen key. The leaver's engine
  would fetch without a log. That is a new service to outsiders, and there was no time to build and test it. To make the change wait instead would keep a dead member from ever being removed.
- **Way out.** Another member gives it the public tables.
- **Test.** `test_a_bank_that_was_removed_while_away_gets_its_last_result`, expected to fail.
