# Sessions in the C++ client

The client reported `refused` on the word of all its endpoints, even of a single one, and for an expiry that was too distant. Such a request could still execute.
It also kept order by guessing which refused requests an accepted one had overtaken. `AccountSessions` replaces that with the session rule. It has no I/O.

## The load generator after an outage

With 4 validators at 20,000 orders/s on four to six shared cores, the generator did not regain half of its rate for 40 s after all validators restarted. With `--plain-flow` that took 1.5 to 3.7 s.
A profile showed its client threads signing: each resent cancel gave every successor a new version. An open-loop session now resends equal bytes. One of the next twelve restarts still took
38 s. In a later stall the profile's top entry was `find_predecessor`, which visits every abandoned request for each open one. [stalled-cancels.md](stalled-cancels.md) has the fix.

## Where it differs from the model

| The model | The client | Why |
|---|---|---|
| No version expires later than one lifetime after the verified block time | The first version may. Nothing with an earlier expiry follows it until the verified time has caught up | Otherwise no command could send without a finality proof, or during a halt of over 60 s. A receipt up to a request's own expiry is a proof without any verified time. |
| Each resend has new bytes | Only if the request waits for an undecided cancel | Only then can its number cause a skip. Equal bytes keep the id that the command has printed. |
| A change of key decides the old session at once with a no-op | Only for a waiting cancel, and only after a refusal or timeout | Tried first, for a waiting cancel. The no-op raced the order that it followed, and commits no sooner. |
| Every request has a session | A command's cancel has none | It has no successor, and must execute when the session table is full. |

## What failed

The transport at first kept its timeouts. A route moved after the measured timeout only if its whole endpoint was demoted, and otherwise after 3 s. But a skip has no
answer and hits one session, so the orders behind it expired. With faults in 35% of the sends, seed 0 of `test_request_order.py` executed 58 of 125 requests. With a timeout
for each session and without the racing no-op, six seeds executed 55 to 63%. The two changes were not measured separately.

A session for all commands of one machine was rejected without a trial: concurrent commands would skip each other's orders.

## The seeded test

`SessionSimulationTest` runs 5,000 seeds. Each mutation failed it:

| Removed | First failing seed |
|---|---|
| `after`; the cancels of a substitute | 2; 16 |
| The check of `previous_number`; the deadline of a proof | 1; 5 |
| The deadline of a substitute; the wait behind a distant expiry | 15; 63 |
| The wait for another session; for its unknown requests; before a key is added again | 1; 200; 353 |
| The exemption of a revocation with a cancel-all | 1 |
