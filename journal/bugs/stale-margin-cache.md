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

One more read of the drift for each fill. A true divergence in a block of version 3 to 5 is reported after at least one more execution. **Still open:** two accounts that each pass about 100 of 200 checks in one block exceed the limit (`FindsLongPrefixesOfTwoAccounts`), and a trader can arrange that on 0.5.0. No limit suffices. The fix to try is to give the executor the certified result pages, from the log or a peer, and to flip the last check before the first differing receipt.

While neither release has a quorum, the error splits the votes and halts the chain until a quorum is upgraded (`mixed_releases_halt_on_margin_error`). A restart of some 0.5.0 validators splits them in the same way. Following the old header of f + 1 voters would keep the chain live by making the wrong payment, and was not built.
