# The message for a withheld private output blamed the bank's key

- **Found by** the model that [withheld such outputs](upgrade-second-release-pad-is-guessed.md), as that fix's cost.
- **How it showed.** The status and each refusal asked for the key of that day, which the node had.
- **Cause.** Both causes left the same mark.
- **Fix.** Rows that are in doubt are saved blank without that mark. The refusal and the overview, by `in_doubt`, say that they are withheld and why. The status does not list the result.
- **Tests.** `a_private_output_that_is_in_doubt_is_not_said_to_need_a_key`. It was not run on real processes, as no recorded folder has such a result.
- **Cost.** None.
