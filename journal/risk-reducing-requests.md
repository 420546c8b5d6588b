# Admission of requests that only reduce risk

Status: current.

## Problem

[Cancels were refused](bugs/cancels-refused.md) when a trader needed them most. Priority depended on finding the cancel's target in the state. That test lacked a case for each new kind of cancel, and it cannot be right
for a session, whose later cancels wait for an earlier one whether or not it removes anything.

## The rule

1. **The form decides.** A request of only cancels and revocations, or a no-op, passes a nearly full disk and may exceed the admission window. These are also all that a client's cancel waits for.
2. **A sender uses up only its own limit.** At the gateway, an account's owner key has limits apart from its trade keys. In the mempool, addresses share a reserve equally: an address's unrepaid use may not exceed what is left. Its senders share its part by the same rule, and a follower counts as one address.
3. **A reserve has no debt.** A request that does not fit is refused, and use is counted in fractions of the capacity, so a shrinking window leaves none either.

The state only ranks. A cancel that seems to remove nothing, from a client with many undecided requests, has a reserve of its own, and no share of the margin above the window.
On a nearly full disk, every client's cancels that seem to remove nothing share 16 KiB/s, divided among the validators.
So do requests that [repeat an action](bugs/repeated-cancels-exhausted-disk-reserve.md) which this gateway has already admitted at the higher rank.

## Options

All but the last were rejected by reasoning, without a trial.

| Option | Verdict |
|---|---|
| Add trigger orders and revocations to the search for a target | It leaves the cancel of a filled order, which blocks its session |
| One rank for every cancel | 45% of the usual flow are cancels. An open-loop client keeps sending them for refused orders, so above 2.2 times the capacity they alone fill the window. No order gets in, and real cancels compete with them |
| 32 KiB/s for each account, without a shared limit | Accounts are cheap. [A fixed 64 KiB/s for each validator](overload-detection.md) already left 26,600 orders unresolved |
| A fixed limit on each validator's uncommitted cancels | It needs 32 KiB to be useful, which is 3.2 MB on 100 validators, or 25 times the least window |
| Equal shares at the former rate, a quarter of the window a second | The trader's cancels pass, but that is 3.3 KB/s on ten validators, and the market maker sends 27 KB/s |
| Equal shares for each signer | Tried. An account has 16 trade keys, and 192 signers at one address got 63% of a trader's cancels refused |
| **Equal shares, at that rate or half of what the validator's clients commit** | Chosen. Cancels displace orders instead of adding to them, so the sum stays below the capacity |

A reduce-only order has no priority. It takes liquidity, so a trader would use it to get ahead of other takers in an overload.

## Result and cost

In `one_account_takes_cancel_reserve`, all 100 of the trader's cancels committed in every run. With the mean commit rate of the last 0.5 s, so did 123, 127 and 184 of the market maker's 200: each dip between two blocks
shrank the reserve. With the recent peak, which the window uses too, 200 and 132 did. So a large sender still gets less than its 32 KiB/s when the links are saturated. `one_address_takes_small_client_reserve` passes as well, with none of 84 orders refused.

`furrow bench` at 150,000 orders/s on four validators was limited by its generator on the four shared cores, and showed no difference beyond its noise. The effect on goodput at 100 validators is not measured.

- Cancels that remove nothing use the space of a nearly full disk: at most 16 KiB/s, which their events enlarge about 4.5 times, so the 480 MiB last about two hours. Renewals of a scheduled cancel count among them.
- A reserve of cancels holds at least 16 KiB, and that of small clients 32 KiB, so that the largest request fits beside one flooding address. Many addresses can still exhaust one, and many accounts the part of their address or follower.
- A validator of 0.5.0 gives no priority to a follower's revocations, or to its cancels of the lower rank.
