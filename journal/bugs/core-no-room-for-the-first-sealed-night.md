# A node with room for one night never worked for a sealed night that its bank had not approved

- **Found by** a model acting as a tester of this round's fixes.
- **How it showed.** One of four nodes held the stock of an open night. The others opened a second one, and one of them died. That night sealed and stood still, and every later result would have waited behind it.
- **Cause.** The fix for [sessions that together fill the disk](operator-K25-sessions-together-fill-the-disk.md) let the first sealed session pass the node's limits only if the bank had approved it. An approval keeps disk for a session, but says nothing about memory beside others. The open night never gave way.
- **Fix, for memory.** The first sealed session does not wait for memory, approved or not.
- **Fix, for disk.** That first fix left the disk, as only the ledger can drop stock. A node that has no disk for the first sealed session beside later ones now votes `MakeWay`. The others join it if the session has not ended 20 s later. With t+1 votes every later session is queued, and so drops its stock, until the first has an outcome.
- **Test.** `the_first_sealed_night_gets_memory_without_the_banks_approval`, `the_first_sealed_night_gets_disk_without_the_banks_approval`, `a_night_that_sealed_later_gives_its_stock_up_too`, `no_stock_is_given_up_for_a_member_that_the_night_can_do_without`.
- **Considered and dropped.** Passing the disk's limit: a quorum could then fill the disk of a node that had refused the session. Erasing the shares without the ledger: the node would count among the t in the later night. Taking one vote: a liar could have the next night's stock made again after every seal. Joining the vote only when the session stands still: liars can keep it moving without letting it end.
- **Cost.** A new vote. The later sessions make their stock twice. A liar can cause that too, once for each sealed session that takes over 20 s to end. The first sealed session may pass the memory's estimate, beside stock that is being made for a later one.
