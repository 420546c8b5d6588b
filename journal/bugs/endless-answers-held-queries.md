# Endless answers held queries

Status: current.

## Problem

In an independent, model-run test, the first 33 endpoints sent one byte every 100 ms. A TypeScript query took 22 s, and a Python query failed after 30 s. Any byte counted as a download that
copies would slow down, and each step of the hedging waited longer than the last.

## Fix

An answer delays the hedging only at 16 kB/s or more. A false endpoint can send that too, so TypeScript delays only in the first fifth of `queryTimeoutMs`, and Python's wait stops doubling above half of
`failover_timeout_s`. The same query takes 1.5 s and 8.5 s.

## Tests and cost

`test_python_hedging.py` and `limits.test.js`. A correct download that is slower than that rate, or longer than 6 s, competes with more copies.
