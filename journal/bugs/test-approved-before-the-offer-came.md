# A test approved a past night at a bank that had not heard of it

- **Found by** repeating `one_member_cannot_open_a_night_from_before_the_orders_were_set` under a load of 300. It failed in 2 runs of 30.
- **How it showed.** The last bank's approval by hand was refused, as its cut-off had passed. That is right for a night that the node knows nothing of.
- **Cause, by reading.** The test waited for the offer at another bank only. It also read the night's name from a status, which names the next night once the cut-off has passed.
- **Fix.** It waits for the offer at every other bank, and takes the name from that. Its assertions are the same.
