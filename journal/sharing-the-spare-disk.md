# Sharing the spare disk

## The problem

A bank may leave about 5 GiB of records, copies and deposits with every member. None of that is in the budget, and 33 liars have five times the disk of the target's nodes. The caps on deposits are in the rulebook, and every bank assumes those on records.

## What was chosen

The *spare* disk is what a node has beyond the largest recent night. One bank's records get a 2t-th of that, which is one and a half times an even part. Its deposits get an 8t-th, and all deposits an eighth in common. So t liars take at most three quarters, and the night keeps its disk.

A holder tells a bank how far it has stored that bank's records by the position from which it asks for more. So one that refuses a record for its share stops asking, and compares once a minute to learn of discards. The bank, also on 0.6.0, then does not count it as a holder. A book whose record is refused gets no ack, as before.

A deposit that a quorum holds is always fetched. More than t honest members had room for it, so liars gain at most a factor of two, and restores in turn lose no confirmed order.

## Options, all by reasoning

| Option | Why not |
| --- | --- |
| Shares for copies and deposits only | Liars would keep 3 GiB each |
| Refusing a record in silence, as one beyond the caps is | Its bank would count the holder, and confirm an order that nobody has stored |
| Taking a record beyond the share if t+1 peers offer it | Liars would give each honest member other records, and then vouch for them all |
| A 4t-th for records, to leave more | That is less than an even part, so on a nearly full disk every honest bank would be refused |
| No common part for deposits | The first bank to set a register's tables would wait for seven others on the target's disks |
| A share for a series' older publications | A node of 0.6.0 waits for listed tables that a quorum has vouched for, so none may be dropped early. They keep their cap of 1 GiB, and only a publisher that a quorum has named can fill it |

## A wrong guess

The spare disk was first reckoned from the node's offer. Two seeds of the simulator then failed, in which members offer almost nothing and so refused honest records. A bank that sets `disk_mib` to one night would have met that on an empty disk. It is now reckoned from the host's free space.

## What it does not cover

If an honest bank is above a share that has since shrunk, a restored holder takes back only that share. The bank itself, and every holder that has kept its disk, still have the rest.
A bank learns that its records are refused only from waiting, and from the holders' logs. A message for that needs a new release.
