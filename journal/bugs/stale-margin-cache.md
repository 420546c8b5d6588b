# A cached margin paid out too much, and then no validator restarted

Status: fixed. Found by the independent, model-run test `stale_margin_cache_prevents_all_restarts`.

## How it showed

With two stale markets at $1, a withdrawal of $700 was paid where $200 was withdrawable. After a restart, every validator rejected it while replaying from its snapshot, and exited with code 6 at each start.

## Cause

The drift bounds a cached valuation's error only if the valuation was made while its epoch's drift was at most 0.2%. Writers of prices had to end a longer epoch before anybody valued an account. The funding sample did so between two markets' stale margin increases of 1% each, and the second then did not raise the drift. Releases 0.3.0 and 0.4.0 have the same code.

## Fix

The code that caches ends the epoch (`DriftTracker::start_measurement`), and the writers' `finish_changes` is gone. A fill that updates a valuation does the same. The frozen rules of versions 3 and 4 have this correction too.

A chain may already have certified such a block. Its result depends on when each validator last restored a snapshot, so no replay can derive it:

| Option | Verdict |
|---|---|
| Keep the faulty cache for old blocks, and replay from the genesis | It fails once history is pruned, or if the quorum had restarted |
| An operator names the height, and that block gets a tolerance | Every later replay and `inspect verify` needs the setting, and one block can hold both passed and failed checks |
| Guess, and let the certified header decide | Chosen |

When a header of version 3 to 5 differs from the certified one, the executor runs the block again and counts the failed checks of initial margin whose deficit is within one second's increase of the account's stale margins. A failed check corrected the cache, so a prefix of each account's checks passed. `MarginErrorGuess` tries none, all, and then other prefixes for one account, two and so on, in at most 4,096 executions. The first attempt tried each subset of the first 12 checks, and `thirteen_withdrawals_defeat_margin_guess` defeated it with one request. A guess is never used without a certificate that covers the whole state hash, so it gives a trader or a validator nothing. Without a match the node exits with 6, as before.

The same estimate also left `Portfolios` as `funded_action_count`, so a restored validator counted a large maker as 6 actions. The executor now uses the exact equity. The gateway keeps its lower bound, because an exact value would visit every position for each request, but computes the equity when the bound is below half of the collateral.

## Tests

`DerivedStateTest.WithdrawalAboveTheWithdrawableAmountIsRejectedWhileStaleMarginsRise`, `CachesHoldWhileCheapMarketsBecomeStaleAndRecover`, `FundedActionsSurviveARestore`, `MarginErrorGuessTest`, and the planted bug `valuation_cached_in_a_long_epoch`. `tests/process/test_stopped_chain.py` resumes a network that the binary of 0.5.0 stopped, with two passed checks and a failed one in one block.

## Cost

One more read of the drift for each fill. A true divergence in a block of version 3 to 5 is reported after at least one more execution.

## The guesses were a product over the accounts

`two_accounts_defeat_margin_guess` let two accounts each pass 101 of 202 checks in one block, and the upgraded chain stayed down. A trader can arrange that on 0.5.0, so no limit suffices.

After 16 guesses the executor now asks for the block's certified results: from its own log, or else from any peer, verified against the header's root. `MarginVerdictSearch` then corrects one verdict at a time, at the first wrong byte of the events.

| How to find the check behind that byte | Verdict |
|---|---|
| Pass the event index to each check | One execution for each correction, but a change to the hot path and to the frozen rules of versions 3 and 4 |
| Invert each check in turn | One execution for each check of the block |
| Binary search, inverting all later verdicts | An action with two checks fails alike if either does, so the inversion can hide the check |
| **Binary search, with all later verdicts false and then all true** | Chosen. At most 2 log2(checks) + 1 executions for each change of an account's verdicts: under 80 for that block |

I had hoped to delete the guesses. They stay for two cases without results: the replayer, which recomputes lost ones, and the checks of a funding sample, which change the state and cause no event.
For the latter the search runs twice, with those checks failing and passing. A block that needs both the search and a mixed outcome of a funding sample's checks, or whose results no node has, can still defeat it.
A node that has run out of guesses waits for the results instead of exiting, and executes nothing meanwhile: validators that all stop at the same wrong guess could otherwise certify its descendants.

`MarginErrorGuessTest` has 500 random blocks of actions with several checks or no event. `test_stopped_chain.py` resumes such a network of 0.5.0, in which one validator must download the results. The search costs nothing unless a header differs.

## The stall of a half-upgraded chain

While neither release has a quorum, the error splits the votes, and nothing commits until a quorum is upgraded (`mixed_releases_halt_on_margin_error`). A restart of some 0.5.0 validators splits them in the same way.

No safe rule ends that sooner. Validators of 0.5.0 never sign the correct header, so upgraded ones would have to sign the wrong one after they have signed the correct one. Suppose that they did so on seeing k votes for it.
Up to f of those voters are faulty, and may also have completed a hidden certificate for the correct header. That is impossible only if k − f > f, and then the wrong header has a quorum already. So any smaller k allows two certified headers for one height.
The upgraded release could instead repeat the error until version 6, but that makes the wrong payment, and the cache depends on each validator's last restart.
