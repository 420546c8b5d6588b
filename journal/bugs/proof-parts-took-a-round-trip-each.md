# A large account could not be read over a long round trip

Status: fixed, except on slow links. Found by the independent, model-run test `active_account_orders_are_never_current`.

## How it showed

An account had 50,000 orders and replaced a quote every 250 ms. At a round trip of 250 ms, TypeScript failed after 30 s, and Python returned an unverified state after 23 s.

## Cause

The proof has 13 parts, or up to 50 if the orders are scattered. All three clients fetched them one after another, so every download ended after [the age limit](old-state-passed-as-current.md).

## Fix

They download as many further parts at once as would take 5 s at the first part's speed, from 1 to 16. Python now reads that account in 1.2 to 1.8 s.

The first attempt always used 16. `concurrent_proof_parts_fail_on_slow_link` showed that they share a slow link and end together, so no request reached the node for 10 s, and it dropped the proof.
Keeping 16 for proofs of at most 17 parts, which need no later request, was a wrong guess: each response then arrives too slowly for the command's timeout (second row).

| Client, orders, link (one run each, on a loaded machine) | Sequential | 16 at once | Now |
|---|---|---|---|
| Command, 80,000, 6 Mbit/s | 56 s | Fails | 24 s |
| Command, 50,000, 2.5 Mbit/s | 85 s | Fails | 86 s |
| Python, 80,000, 1.2 Mbit/s | | Fails | 13 s |
| TypeScript, 80,000, 2.6 Mbit/s | 31 s | Fails | 30 s |
| TypeScript, 50,000, 1.7 Mbit/s | 30 s | 16 s | 18 s |
| TypeScript, 50,000, 0.8 Mbit/s | Fails | Fails | Fails |
| Python, 50,000, round trip of 400 ms | | 1.7 s | 2.5 s |
| Python, 100,000, round trip of 250 ms | | 2.2 s | 2.6 s |

A link that cannot carry the proof within the age limit still fails, and no fix is possible there. The last byte then arrives too late to tell the answer from one that a false endpoint has delayed, and an active account has changed meanwhile.
Such a client must raise its limit, or follow the account's stream.

## Tests

`test_proof_parts.py`, for the three clients. `test_account_whose_download_exceeds_the_age_limit_is_verified` remains an expected failure.

## Cost

Up to 16 connections and responses in memory for one download, and as many threads in the command. A proof of one part is unchanged. The first part's duration includes its round trips, so a distant client uses fewer connections than its link could carry.
