# One client's skipped requests got every order refused

Status: current. [unexecuted-requests.md](../../docs/unexecuted-requests.md) has the rules.

**Found by** the independent, model-run gateway and consensus tests on 0.3.0. With $2,000, a client sent 250 cancels for each order, or requests of a trade key behind its revocation. Every validator then
refused over 95% of all orders as `overloaded`. A follower that resent expired requests after a partition did the same to its upstream.

**Cause.** Peers charged skipped bytes to the entry validator, which had one budget and refused everyone when it was low. The sender paid nothing.

**Fix.** A validator whose balance falls is warned early, and then limits each signer and address by its debt. The limiter is in the mempool, so it covers followers' requests too. The ingress refuses expired requests.

| Option | Verdict |
|---|---|
| Close each way at the gateway | Impossible: another validator's request can revoke the key or spend the allowance first. |
| Charge the account in the state | Anyone can name an account as the owner of a request, or repeat its requests. |
| Forgive a validator's debt after a second | A faulty author could then commit its 16 MiB quota every second. Batches are covered in advance instead. |
| Let a validator compute its own balance | Its own copy of a request always arrives first, so it would miss what its peers charge. They report it. |
| Debts by signer alone | Built first. An independent, model-run test broke it in four ways, below. |

| Failure of debts by signer | Change |
|---|---|
| A follower's debts were subtracted from a balance that others then lowered: all 144 orders of its other clients were refused. | A signer without debt keeps the small limit at any address. |
| A faulty endpoint submitted a maker's orders to the honest gateways, which then refused 74 of its 90 cancels. | The address pays too, either payer suffices for the small limit, and cancels have their own debts. |
| The 512 bytes for a useless batch were not passed on, so 60 accounts drained a validator without any debt. | The payers get them, and repay at half the rate. |
| Fifty trade keys lowered everyone's limit to 2 KiB. | That now takes as many addresses. Clients at a debtor's address still have only the small limit. |

**Tests.** `SignerLimitTest`, `UnexecutedRequestsTest` and `IngressTest.ExpiredRequestDoesNotEnterTheMempool`.

**Cost.** None for a validator that is not warned. A warned one makes a few table lookups for each request, and limits each address to about 0.5 MiB in flight until its balance has grown again.

A later independent, model-run test found two more gaps. With 1,770 trade keys, one address spent the surplus through the small limit, and a maker at another address had its 3.5 kB requests refused; the small limit now shrinks
with the surplus, and payers without usage get one request of any size. And peers report a duplicate's signer only after its commit, so bursts 11 s apart left no debt; the charge now waits 3 s for the reports.

## Clients at a debtor's address

That design still refused every request above 512 bytes to 4 KiB from a debtor's address or follower, for hours, and thousands of trade keys extended that to all clients.

**Cause.** Every limit was a share for each key or address, and both are nearly free. What an honest client's requests earned went into the same pool.

| Option | Verdict |
|---|---|
| Execute a request of a revoked key, or beyond the allowance, as a rejection with a fee | It closes two of four ways. A request that is sent to all validators costs as much, and no rule may charge its account, because a faulty validator can copy any request. |
| Let voters waive a quota for each author and account | Copiers would get that quota for every honest account. A quota for each account alone is exceeded by one request to all validators. |
| Sign the entry validator into each request | It ends failover with the same request id, which is what makes a resend safe. |
| Divide the balance by what cannot be multiplied | Chosen. |

**Fix.** Trade keys share their account's debt. A client keeps half of what it earns as credit, which is subtracted from the balance that all other limits use; that replaces the repayment of debts. The lowest
part of the balance goes only to accounts, in proportion to their allowance. Equity alone would not do, because one transfer moves it to a new account.

**Tests.** In `SignerLimitTest`: `NoNumberOfAccountsAndAddressesTakesAClientsCredit`, `HundredsOfAddressesLeaveAFundedAccountItsLargeRequestsAtADebtorsAddress` and `TradeKeysShareTheirAccountsDebtWhichBlocksNoRevocation`.
`test_skipped_requests_leave_a_trader_at_the_same_address_its_large_requests` was the expected failure.

**Cost.** A follower sends up to 6 more bytes for each request. A warned validator broadcasts for 10 s after each such refusal, and decodes cancels too.

**What no limiter can do.** Let voters bound an author's unexecuted bytes by W. An attacker makes W / s accounts that equal a new honest client in capital and address, and sends a request of s bytes from each to all
validators. An honest validator that gets them last is, to its voters, a copier. So it must refuse one of those accounts, and cannot tell which is the honest one. Only history or capital sets a client apart.

## Credit that exceeded the balance

**Found by** an independent, model-run review, and confirmed in a unit test: one client's credit of 10 MB, against a balance of 8 MiB, got every new client's order refused.

**Cause.** Credits ended only when the validator saw no warning at all. Peers end and renew their warnings at different times, and each renewal reduces the balance.

**Fix.** The largest credits are reduced until their sum leaves 4 MiB of the balance, or is at most 4 MiB. `SignerLimitTest.CreditFromAnEarlierWarningGetsNoOtherClientRefused` shows it.

**Cost.** An attacker that drains the balance can lower the largest clients' credits to between 2 and 4 MiB together.
