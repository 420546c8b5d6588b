# One client made another's large proofs fail

Status: fixed. Found by the independent, model-run test `other_client_evicts_proof_parts`.

## How it showed

A client that started the same proof ten times a second cut the owner's time for its 50 parts from 80 s to 5 s.

## Cause

Beyond the memory limit, the cache dropped its oldest prover, whoever used it.

## Fix

Each address that uses a prover has an entry of its own, and the address with the largest sum loses its oldest.

## Tests

`ProofCacheTest.AddressWithManyProversLosesThemBeforeAnotherLosesAnOlderOne`.

## Cost

None. The limit is shared, so a download beside n busy addresses has 1 / (n + 1) of the time.
