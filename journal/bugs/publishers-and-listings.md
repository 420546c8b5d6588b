# A market's listing stopped the price publishers

Status: fixed. Found by the independent, model-run tests `oracle_example_never_starts_after_listing` and `unlisted_symbols_stall_price_publisher`.

## How it showed

Started after a listing, `oracle_publisher.py` skipped every line and published no price of any market. With a feed that was extended before the listing, `publish-prices` fell 24.5 s behind in 25 s at a round trip of 50 ms.

## Cause

In both, one unknown symbol dropped its whole line. The example never asked for later epochs, and so never sent the request whose result would have brought them. The command downloaded them again for each such line.

## Fix

An unknown symbol skips only its own price, and is reported. It causes a refresh of the markets at most every 2 s. The first attempt refreshed in line, and `unlisted_symbol_stalls_oracle_example` showed that a lagging node then held all prices for 30 s. The example now refreshes on another thread, and the command only while it has no other price, whose result would bring the epochs.

## Tests

`test_unlisted_symbols_skip_only_their_prices_and_cause_few_queries` and `test_publisher_that_starts_after_a_listing_publishes_the_new_market`, for both programs.

## Cost

A feed with only the new market gets its first price up to 2 s after the listing.
