# A validator without a vote looked silent

**Found by** `furrow-sim --scenario epochs --validators 4 --first-seed 503235` on release 0.5.0.

**How it showed.** A leader equivocated throughout a term of 2 s, and the next, honest leader was suspected as silent and demoted.

**Cause.** A validator shows that it runs by repeating its latest vote each second. A new epoch discards that vote, and a restart loses it. Faulty leaders could then keep the validator from voting, and so from sending anything.

**Fix.** A validator that may vote and has no vote repeats its `RulesSignal` instead, which counts as activity. Release 0.5.0 decodes that message and ignores the repetition. A validator that is far behind stays silent, so that its terms are still taken.

**Test.** `SilenceTest.AValidatorThatGetsNoProposalInANewEpochKeepsItsTerm`.

**Cost.** None under load: the signal replaces the vote.
