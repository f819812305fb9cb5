# A filer whose book counted cannot always get its receipt later

**Still open.** Found by reading, and shown by a model acting as a tester. A filer is killed before its receipt comes. It cannot get one after eight later results, from a member that has joined since, or once fewer than
a quorum of that night's members are up and in the roster. The book counts all the same.

**Cause.** A receipt is signed when it is asked for, by members that hold the night's outcome among their last eight.

**Done so far.** The command now always ends, and a refusal says that the members may no longer know. Such filers hold up no open night.

**Why not the certificate.** A verdict covers one digest of the whole outcome. A filer could check its seat against that only with every output, and filers get no result.

**What is left.** Have a quorum sign the root of a hash tree over the seats, with each result, and keep that in the archive. One member could then prove any seat at any age. That needs a new archive table, its
fetching and expiry, and a listener that admits the keys of old registers. It was not attempted, for lack of time.

**Test.** `a_filer_gets_its_receipt_after_eight_later_results`, which is expected to fail.
