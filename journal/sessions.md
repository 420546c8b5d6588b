# Sessions and watermarks

## Problem

Rules version 4 ordered a client's requests through tags in the nonce. A cancel set a *barrier* against the orders that it had overtaken, and a late cancel-all *exempted* later orders,
which needed an origin for each order and a *scan* of large scopes. Each fix added a case, and ten faults remained known. The mechanisms also took the executor from
2.2 to 5.7 µs for a real client's action, which no benchmark showed, because none sent tagged nonces.

The cause was one decision: a late cancel always executed, so the chain had to work out afterwards what it would have covered.

## Options for the order

| Option | Result |
|---|---|
| Patch barriers and scans further | Rejected: the remaining faults needed unbounded state, such as one range for each overlapping late cancel |
| Consecutive numbers, as in Ethereum | Not built: one refused order would block the cancel behind it |
| Ascending numbers only | A later order voids an earlier cancel that it overtakes |
| **`after` <= `current` < `number`** | Chosen. A model of up to six requests, two keys and a thief had no violation in 14.8 million states |

A late request is now skipped, cancels included, and the client says through `after` which cancel must not be lost. That removed barriers, scans, order origins and recorded cancels from
the exchange, and from the node everything that kept order on the way: held early requests, persistent refusals of followers, and the follower's filter of overtaken requests.

## Where the first design was wrong

Each of the first three was found by reasoning about a trader, and has a test that fails under a planted fault.

**The overdraft was a debt.** Cancels may overdraw the allowance by 64 actions, because later requests wait for them. As a negative balance, that keeps an account that earns one action in 10 s
from closing its position for 640 s. A client also sends a no-op for each refused order, so one that retries would never leave the debt. Refilling the overdraft only from a full
bucket fails too: the no-op then takes each action as it arrives, and the order after it is refused again. So the overdraft refills by itself, and a no-op leaves the last 256 actions. The price is that
useless cancels can run at twice the allowance, by at most 256 a second more.

**Empty accounts could fill the table.** A surcharge of 8 actions beyond a quarter of the table seemed enough. But a deposit that is withdrawn again leaves 49 actions and the overdraft, so
1.1 million such accounts fill 2^24 records at no cost, and every new client needs a record. Capital for each record would need checks on every debit and fill, which this change had just removed.
Instead, each account can have two records even in a full table.

**A leader could get honest validators charged.** A validator pays for its batches' requests that do not execute, and a leader causes such skips by listing the newest batch first. In the simulator,
one leader of four skips over three quarters of four bursts of 2 MB that way, and the entry validator is warned.

| Who pays for a skip | Why not |
|---|---|
| Nobody | Requests with an unreachable `after` would fill the disks for free |
| The leader, if it lists a batch before its predecessor | A faulty author can withhold the predecessor from an honest leader, and a leader can copy one request into its own batch |
| The account's allowance, on the chain | Anyone could repeat a skipped request to drain it |
| **The account's capital, in each validator's own ledger** | Chosen. As many skipped actions count as executed as the account could have executed in that minute |

**Superseded requests took part in the sort.** Anyone could then repeat an old request at the end of a block, and so move the session's cancel there. They are now dropped first.

**The mempool was to drop superseded requests.** Only the gateway refuses them. An accepted request reaches a leader three blocks before the commit that could supersede it, so the mempool
would need a view of the state to save almost nothing.

## Cancelled orders that await removal

A cancel-all of a million orders cannot emit its events in one block. Under version 4 the remaining orders held margin and their ids, limited reduce-only orders, and blocked all new resting orders of the account.

Each bulk cancel is now one order-id watermark, for a market or for all, and orders under it count in no check.

- A watermark for all markets releases the margin in constant time. One for a market reads each order once. Sums for each account and market would avoid that, but cost every placement and cancel.
- Free capital could otherwise leave any number of cancelled orders in the book. So each new order removes one of its account's, and in a full table one of any account.
- A post-only order still has to remove the cancelled orders that it crosses. Letting it rest among them would show a crossed book, and removing all would unbound a block's events. A bulk cancel
  therefore leaves half of its request's work to the orders after it, and the limit of 8,000 crossed orders remains.
- Expired orders are removed before cancelled ones, because only they still hold margin.

### Skipping them

At first a taker removed each cancelled order in one step of its work. 16,001 orders and one cancel-all, which cost nothing, then stopped it.

| Option | Result |
|---|---|
| Remove them all, outside the limit of work | A million events of 40 bytes in one receipt, which must fit in 4 MiB |
| One book for each account, under a heap | A cancel-all becomes constant time, but every placement pays for two structures, and many due schedules or expiries still take a step each |
| One event for each emptied level | The canceller chooses the number of levels |
| Let orders rest among the skipped ones | Readers derive books from events, so they would see a crossed book, which clients take as proof of a false endpoint |
| **Detach them without an event** | Chosen |

A taker moves each cancelled or expired order that it meets into a second book, which only readers and removals see. That happens once for each order, so its placement has paid for it,
and a block detaches at most the resting orders. It is the same bound as that of the watermark for a market. Events stay within the limits of work.
An order can therefore always fill. It cannot rest among more skipped orders than its request can remove, because the book must not cross.

## The checker

Its model starts from an empty state, and now follows only version 5. A chain that began under version 3 or 4 keeps the checks of solvency, sequence numbers and signatures. The results
of its earlier blocks are pinned by the digests of the frozen rules instead.
