# Open: t liars beside one narrow peer can lower an honest node's uplink budget

- **Found by** a model that read `rate/uplink.rs`. No lie of the lab plays it.
- **How it showed.** In the model of 100 members, 33 links that claim to lose everything and one honest link that loses half make the budget fall.
- **Cause.** The budget falls on the word of t+1 congested links. One honest link among them shows a bottleneck, but not whose it is.
- **Fix.** None. Asking for 2t+1 links would let t liars and one idle link keep a truly narrow uplink flooded for good. Letting t+1 clear links object does not help either, since small messages get through a full uplink between its bursts. Neither was built. The budget rises again by trials, so this costs time and no answer.
- **Tests.** `t_liars_cannot_lower_a_budget_beside_one_narrow_peer`, which is expected to fail.
- **Cost.** None.
