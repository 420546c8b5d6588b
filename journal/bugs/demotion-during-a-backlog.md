# Colluders during a backlog, and as successors

Status: the first case is open, and the others are no bugs. All three were leads from earlier simulator and cluster runs.

## An honest leader is demoted while a needed voter has a backlog

One of four validators stalls its executor for 20 s. In the last second, a faulty one starts to withhold its votes. The terms that then fail demote their honest leaders in about two thirds of the seeds (8 of 20 with the recovery timer).

Two of the four do not vote then, which is more than f, and the promise excludes a backlog.

I tried letting the voter announce its backlog, and one announcement [exempt the term](runs-of-stalling-leaders.md#a-recovery-timer-whose-terms-demote-nobody), on top of the since reverted recovery timer: a validator that is far behind sent an early suspicion, and one of those sufficed instead of f + 1.

| Simulated | Kept rule | One announcement exempts |
|---|---|---|
| Seeds of 20 that demote an honest leader | 8 | 0 |
| Five of 16 censor, and one of them always announces: are they demoted? | Yes | Never |
| The same, with inflated round trips: median and p99 of the orders | 26 and 1,106 ms | 644 and 1,634 ms |

That breaks a promise within its assumptions for a case outside them. No count of announcements does better: this case has one, and f liars can make f. A quota of announcements per validator was not built. A backlog can outlast any quota, and each unit of it
gives colluders one more stall without a demotion.

Expected failure: `StrategyTest.VotesWithheldDuringAnotherVotersBacklogCanDemoteAnHonestLeader`.

## Colluders collect the handed-over terms

Of 16 validators on four sites, five faulty ones were the fastest, and listed only required batches. Each of four seeds sent 1,200 orders with a lifetime of 3 s in 60 s.

| Colluders | Their share of the blocks | Unexecuted orders |
|---|---|---|
| Propose at once, with hand-overs off | 31 to 34% | 0 |
| Propose at once | 71 to 88% | 0 |
| Delay each proposal by 300 ms, and withhold votes | 41 to 46% | 0 |

They keep the terms only while their rounds are the shortest, and the overdue rule bounds their censorship. No promise limits a validator's share of the terms.

## Orders expire under wide-area liars

With the five spread over the sites, inflated round trips and proposals 540 ms late, 0, 0, 4 and 10 of 1,200 orders did not execute. With 300 ms and no inflation, all did.
An accepted order is promised to commit or expire, and the [short lifetime](../order-lifetime.md) exists so that such an order does not execute late. A caller can choose a longer one.
