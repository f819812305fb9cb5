# Room to keep

Kept nights used to make way for any night that needed their disk. That erased confirmed data for a passing state.

## The choice

The ledger decides when a night opens. It keeps if the caps allow that, and if the budget still holds the largest of: itself, the last eight nights, and those that are due before it expires. Otherwise it runs and keeps nothing. A person's `approve` is refused instead, since a person can choose.

## What lost

| Option | Why |
| --- | --- |
| Evict only once a quorum has submitted | It still erases what was reported as kept |
| Make the night wait for room | The clearing night would stop for the sake of later queries |
| Cap kept nights at a part of the budget | It denies room that is there, and does not ensure that a night fits |
| Lapse empty nights as soon as a later one is approved | Banks that are a minute late would lose their night to one that nobody files for |
