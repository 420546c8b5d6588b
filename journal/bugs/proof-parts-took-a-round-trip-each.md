# A large account could not be read over a long round trip

Status: fixed, except on slow links. Found by the independent, model-run test `active_account_orders_are_never_current`.

## How it showed

An account had 50,000 orders and replaced a quote every 250 ms. At a round trip of 250 ms, TypeScript failed after 30 s, and Python returned an unverified state after 23 s.

## Cause

The proof has 13 parts, or up to 50 if the orders are scattered. All three clients fetched them one after another, so every download ended after [the age limit](old-state-passed-as-current.md).

## Fix

They download 16 further parts at once. Python now reads that account in 1.3 s.

A link that cannot carry the proof within the age limit still fails, and no fix is possible there. The last byte then arrives too late to tell the answer from one that a false endpoint has delayed, and an active account has changed meanwhile.
Such a client must raise its limit, or follow the account's stream.

## Tests

`test_proof_parts.py`, for the three clients. `test_account_whose_download_exceeds_the_age_limit_is_verified` remains an expected failure.

## Cost

Up to 16 connections and responses in memory for one download, and as many threads in the command. A proof of one part is unchanged.
