# Honest validators were charged for faulty ones' batches

Status: current. [unexecuted-requests.md](../../docs/unexecuted-requests.md) has the rules.

**Found by** the independent, model-run consensus test on 0.3.0. After one block with 12 MiB of junk in honest validators' names, they ignored each other for many minutes and refused 97% of the orders.
Eight validators that copied another's batches made it refuse 70%.

| Cause | Fix | Test |
|---|---|---|
| A fetched batch counted as its author's if the named author served it. | Only if it offered it. | `BudgetsTest.ValidatorThatServesABatchInventedInItsNameIsNotCharged` |
| Debts had no limit. | An author's lasts 10 s. | `AuthorsDebtIsBounded` |
| The copy that was later in the block paid. | The later arrivals pay, and one duplicate is free. | `CopiersPayForDuplicatesAndTheFirstAuthorDoesNot` |
| By reading: a vote delay was charged to whichever author a batch named. | Only if it came from that author. | `LateBatchThatALeaderInventedIsNoVoteDelayOfItsNamedAuthor` |
| By reading: inline senders, and authors that withheld a batch from some voters, spent an honest leader's budget. | Sender allowances, and confirmations of the author. | `SendersCannotPutAnHonestLeaderInDebt`, `AuthorAndNotTheLeaderPaysForAWithheldBatchThatPeersConfirm` |
| In the simulator: relays that forwarded nothing got the author deferred, for a p99 of 1,102 ms. | Peers first ask it to send directly: 243 ms. | `FaultyRelayTest` |

Rejected for duplicates: making them free lets 33 copiers multiply the chain's data by 34; splitting the cost evenly exhausts the honest author with the copiers; and dropping copies at the leader needs an index
of every broadcast request, and authors that seal again. Comparing the arrival with that of the executed copy needs the same index, whereas one free duplicate needs entries only for duplicates.

**Remaining.** A copier is stopped only after about 10 MiB, and two or three can go on for ever on what their executed copies earn. On four saturated cores that load got 1 of 409 orders refused in one run of the 25-validator case.

**The intermittent failures.** The copiers' case was traced on three saturated cores. All eight copiers were warned after 10 s, and went on within their balances. The chain fell to one block a second, orders took up to 7 s, and the
admission window then refused 22 of 415. That is overload by the [one-time balances](useless-batches-filled-disks.md). Leaving the copiers' bytes out of the window would only turn the refusals into expiries, and recognizing
copies gains nothing against colluders, who can sign useless requests instead. The misattribution case showed [a collapse of the window](slow-leader-collapsed-the-admission-window.md), which is fixed. Its refusals after the faulty leader's exit were not reproduced;
that collapse is their likely cause, since starved processors also add latency.

**A failed attempt.** At the refusals, the copied validator had about 1 MB of a backlog of 7 MB. Leaving warned authors out of its window until its own requests were 5 s old still refused 106 of 434 orders on three cores, with a p99 of
10.7 s, so it was not kept. A cache of checked signatures was not built: the checkers take only 27% of the processor time in this case.

**A reduced test workload.** Commit d421d04 cut the simulator's copier test from 1,500 to 600 requests after it failed. The 1,500-request case is restored beside it, with its seed and assertions, as
`UnexecutedRequestsTest.CopiersGetNoRequestOfTheCopiedValidatorRefused`. It passes on 1185bd9, with no refusal and only the three copiers warned, so it is an ordinary test. The cause of the earlier failure was not established.

**Cost.** One more peer message, which is sent only while requests fail to execute: at most four a second to each peer, and one for each 1,024 confirmed batches.

**The throttle.** Once the window tolerated only 3 s, the copiers' case failed in every run. The balances bound a total and not a rate, so `AuthorThrottle` now gives authors whose requests do not execute only spare capacity.
A fixed rate limit was rejected, because a client could then slow an honest validator on an idle chain. Each cell is one run.

| Cumulative steps | Simulator: refused of 10,000 | 25 processes on three cores: refused; p99 |
|---|---|---|
| Before | Some | 128 of 422; 5.4 s |
| A limit that doubles in one target delay | 1,272, from before the first copies had committed | 84 of 414, mostly as stalled; 12 s |
| A new flood by at most f authors causes no first refusal | 0 | Not run |
| Doubling in four target delays; an author stays throttled until its backlog fits the limit | 0 | 0 of 424; 3.7 s |
