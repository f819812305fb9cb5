# The manual said that an order is saved which a joining node refuses

- **Found by** a model acting as a tester of the fixes.
- **How it showed.** At a newcomer before the switch, and at a member restarted without a quorum, `schedule set` exited 3 with "try again shortly" and saved nothing. The manual and the changelog said that it is saved. Version 0.2.0 saved it.
- **Cause.** Until it has caught up, a node does not know the bank's newest order, so it takes no change. The pages described only a node that has.
- **Fix.** Only the pages changed. The command's own answer was true.
- **Tests.** One came with [a clearer message](orders-refusal-does-not-say-unsaved.md).
- **Cost.** Such a bank must repeat the command once its node has caught up.
