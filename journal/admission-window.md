# One admission window from the commit rate

Status: partly superseded by [overload-detection](overload-detection.md).

## Problem

Six signals decided overload, with 142 constants, and one of them never fired at the default block rate. At 110% of the capacity, admitted orders took 1.1 s. A validator
that lagged refused all its clients.

## The design, and what each part answers

The window is the peak commit rate times a target delay. Each further rule answers one failure. Unless stated, the figures are single simulator runs of 4 to 13 validators.

| Without the rule | Rule |
|---|---|
| On paper: a window that grows from a small start refuses a step, because the commit rate of an idle chain is no capacity. | Fully open until an own request is late, and then narrowing from four target delays to one. |
| On paper: faulty leaders and slow machines look alike, and one needs a large window where the other needs a small one. | Four target delays up to the usual load. |
| Ten times a signature capacity of 2,000/s: blocks that were checked during a stall committed at once, the window grew sixfold, and p50 returned to 6.5 s. | The rate is measured over the age of the oldest request. p50 stayed between 1.1 and 2.1 s. |
| The same: 11,000 orders were admitted before the first was late, and took 5.8 s. | An overdue inline request narrows the window early: 4,600 orders and 2.7 s. A resent duplicate also becomes overdue, so it counts only if nothing else commits. |
| Twice the execution capacity: the route kept returning to inline, whose fallback sends requests twice. 87% of the capacity at a p99 of 552 ms. | Broadcast while overloaded: 95% at 467 ms. |
| 110%: a validator that refused nothing for a moment reopened its window. p99 580 to 660 ms. | A late request counts for one more target delay: 430 ms. |
| Three times the links' capacity: batches queue where no peer sees them. With twice an author's share, p99 was 2.4 s. | Each author keeps its unlisted bytes within its share: 1.1 s. The margin applies only until refusals last; without it, 100 real validators refused 0.06% under censors, probably for this reason. |
| 100 real validators, from idle to 200,000/s: 19,000 orders refused in the first half second. The measured rate cannot exceed what the proposals carry. | Two full inline batches end the inline route. |

## Wrong guesses

- **Small blocks.** I limited a block to a sixth of the window, to keep a reserve of checked batches. On real machines over half of the window then waited unlisted, and 200,000/s committed
  75% in a run that also suffered from [overdue reports](overdue-batches.md). With a quarter, and earlier seals of large batches, the simulator went from 94 and 95% of the capacity to 97 and 98%,
  and p99 from 430 and 440 ms to 340 and 380. An eighth to a thirteenth gained nothing.
- **The round trip is distance.** Queueing inflates it, and the target delay and the window's minimum followed it. This is the likely reason that 100 validators on one machine
  admitted up to 50,000 orders that never committed. It now rises slowly during congestion.
- **The simulator's costs.** A component paid for its whole inbox before it handled the first message, which exaggerated every queue.

## Lagging validators

Forwarding to a current peer, as followers do, would trust one peer that is faulty a third of the time, and lose the order of requests at each switch. Broadcasting needs no peer's goodwill. What
kept a lagging validator from it was that it learned of commits from its own execution, so its quota never emptied. It now learns of them from the proposals' certificates. On 100 real validators, p99 was
127 ms for the clients of rejoining validators against 120 and 121 for the others.

## Results in the simulator

After 3 s of each overload; the first seconds hold what the open window admitted.

| Limit | Offered | Committed, of a resource that is never idle | p50 / p99, ms |
|---|---|---|---|
| Execution | 110% | 97% | 271 / 338 |
| Execution | 200% | 98% | 286 / 381 |
| Disks, below the usual load | 300% | 99% | 870 / 1,111 |
| Links, near the usual load | 300% | 98% | 860 / 942 |
| Signatures, 2,000/s before sharing | 1,000% | 127% | 1,449 / 1,929 |

The last row's p99 ranged from 1.5 to 2.8 s over six seeds. Tolerating two target delays instead of three gave 1.1 to 1.7 s, but only 84% of the disks' capacity. Instead, a run of refusals
now continues through a stall: 1.4 to 2.2 s. The runs on real machines below predate that.

The previous design, at 200% of an execution capacity of 100,000/s, had 739 / 1,184 ms in its third second.

## Misses on real machines

100 validators on 34 eight-core machines, one run each. The aim is 95% of the capacity at a p99 of 500 ms.

| Build | Offered | Committed | p50 / p99 of those, ms |
|---|---|---|---|
| The previous design | 600,000/s, ten per signature | 578,000/s | p99 1,600 |
| First attempt | 1,100,000/s, ten per signature, moving prices | 361,000/s | 665 / 922 |
| Second: no inline route and less tolerance under overload | 600,000/s; 1,200,000/s, constant prices | 482,000/s; 401,000/s | 509 / 725; 565 / 766 |
| Third: larger blocks, slower reports; noisy hosts | The same | 584,000/s; 516,000/s | 354 / 659; 446 / 935 |
| The previous design on those hosts | 600,000/s | 584,000/s | 1,216 / 1,613 |
| Third | 500,000/s, with one commit gap of 1.4 s | 424,000/s | 248 / 1,588 |
| Third | 200,000/s, one per signature | 196,000/s | 318 / 572 |

In the first attempt 3.5 MB of a 5 MB window were unlisted, at 12 blocks/s, and the executor was 61% busy. Small blocks hardly use the executor's workers, and a round cannot be
shorter than the checks and the execution of its block allow, so a short delay costs throughput. `mempool.target_queue_delay_ms` sets the trade-off.

100 validators on one 32-core machine without AVX-512, offered 20,000 orders/s for 14 or 15 s, with 50,000 resting orders, one run each. The aim is all of them, and 1,800/s
within 2 s with libsodium. [cluster-runs](cluster-runs.md) compares the previous release on such a machine.

| Build | AVX2 kernel: orders/s, p50 | Without shared checks | libsodium |
|---|---|---|---|
| Second attempt | 1,030, 4.3 s (2 million resting) | | 200, 4.8 s |
| Third, which is kept | 3,980, 2.3 s | 7,540, 1.4 s; 11,300, 2.5 s with a target of 500 ms | 710, 11.8 s |
| Also reports only after eight target delays in a lasting overload | 4,560, 1.6 s | 9,850, 1.4 s | 260, 4.1 s |

The last row was dropped: its gain may be noise, and it delays the detection of censors. In the third attempt, the mempool and network threads took 16 of
the cores, the checkers 4 and the executors 2. Messages between all pairs are the limit, and shared checks add more of them than they save. With libsodium, 21,000 admitted orders
never committed. The likely cause, which was not confirmed, is that a validator that refuses as `consensus_stalled` has no late request, reopens its window, and then admits all its waiting submissions.
Next steps: one budget of messages per second for batches, claims and reports together; no sharing when the whole machine is saturated; and a simulator in which components share cores.

## What fails without each mechanism

Each was disabled in turn. One failing test is named.

| Mechanism | Test |
|---|---|
| The window | `AuthorWhoseBatchesAreNotListedKeepsToItsShare` |
| Open until late | `ReservesRemainWhenOtherAuthorsOverfillTheWindow` |
| Gradual narrowing | `RefusesNothingInABriefStallAtAHighLoad` |
| Tolerance at the usual load | `RefusesNothingWhileLeadersOmitTheUsualLoadForASecond` |
| Less tolerance once refusals last | `LastingOverloadWellAboveTheUsualLoadGetsTheTargetDelay` |
| Decay of the peak | `KeepsTheTargetDelayAsTheCapacityFallsAndThenReopens` |
| Max-min fairness | `WindowCountsOtherAuthorsOnlyUpToThisValidatorsOwnBytes` |
| An author's share | `AuthorWhoseBatchesAreNotListedKeepsToItsShare` |
| Rate over the oldest age | `TenTimesWhatTheSignatureChecksAllow` |
| Memory of a late request | `StaysNarrowWhileRequestsAreLateAgainAndAgain` |
| Minimum for long rounds | `WideAreaNetworkAdmitsTheUsualLoadBeforeAnyCommitRateIsKnown` |
| Damped round trip | `RoundTripThatTheOverloadInflatesDoesNotWidenIt` |
| Block limit | `BacklogDrainsInBlocksOfARoundsWork` |
| Empty blocks in a stall | `BacklogDoesNotLengthenTheProposal` |
| Priority reserves | `ReservesRemainWhenOtherAuthorsOverfillTheWindow` |
| Own quota | `ShedsOrdersThenCancelsThenOraclePricesAndStaysWithinTheQuota` |
| Waiting for a certificate | `AcceptsWaitingSubmissionsInOrderWithTheNextCertificate` |
| Waiting after a pause | `AfterAPauseSubmissionsBrieflyWaitForTheLinks` |
| Commits from certificates | `SyncingValidatorFreesItsQuotaByTheCommitsThatCertificatesShow` |
| Broadcast while behind | `BroadcastsPromptlyWhileItDoesNotSeeTheContentsOfBlocks` |
| Broadcast while overloaded | `OverdueRequestEndsTheRouteForFourTargetDelays` |
| Broadcast for shared checks | `ClaimTravelsWithAnOwnBatch` |
| Broadcast by rate | `RouteFollowsTheLoadOfTheNetwork` |
| Broadcast after full proposals | `BroadcastsAfterTwoFullInlineBatchesInARow` |
| Broadcast behind an overdue batch | `StaysOnTheBroadcastRouteWhileABatchIsOverdue` |
| Relays | `HeavyIngressGoesThroughRelaysThatCoverEveryPeerOnce` |
| Fallback to broadcast | `ReportsAndThenBroadcastsWhatLeadersLeaveOut` |
| Seal at the leader's limit | `BroadcastsAtOnceWhatWouldOverflowTheLeadersQueue` |
| Seal just in time | `SealsOnceMoreJustInTimeForTheProposal` |
| Seal spacing by authors | `FollowsTheNumberOfValidatorsThatBroadcast` |
| One batch in a slow round | `SealsOnceInASlowRoundBeforeTheRoundTimeShowsIt` |
| Early seal of large batches | `LargeBatchDoesNotWaitForASlowRound` |
| Send at the start of a round | `SendsAsSoonAsARoundStartsAndEverythingToASuccessorInTheSameTerm` |
| Notice to the view timer | `ReportsAndThenBroadcastsWhatLeadersLeaveOut` |
| Offers | `OffersDigestsUntilListedOrExpiredAndSendsOnlyWhatIsRequested` |
| Suspension of relays | `SendsDirectlyAfterARelayedBatchWasNotListed` |
| Optimistic listing | `ForkBelowTheCommittedHeightDoesNotCountAsCommitted` |
| Vote delay budget | `ListsAFewBytesWithoutHintsUnlessTheirAuthorHasDelayedVotes` |
| Leader's charge for a slow round | `OneFaultyAuthorDoesNotLowerTheBlockRate` |
| Deferral | `DefersAnAuthorWhoseBatchesKeepNeedingAFetch` |
| Fewer holders when overdue | `OverdueBatchIsNotBlockedByOneValidatorThatMissedIt` |
| Wait for a predecessor | `KeepsAnAuthorsOrder` |
| Early empty block | `IdleLeaderAnswersEarlyIfMoreThanFAuthorsWait` |
| One batch always fits | `TenTimesWhatTheSignatureChecksAllow` |
| Listing attested batches | `FetchesAndConfirmsOnlyWhatMoreThanFValidatorsReport` |
| Required batches | `RequiresABatchOnlyAfterAQuorumHasReportedItForTheGracePeriod` |
| Report size limit | `IgnoresAReportThatCouldOverfillTheBlock` |
| Later reports in slow rounds | `WaitOfAFewSlowRoundsIsNotReported` |
| Report rate limit | `EverChangingListIsSentOnceASecondWhileRoundsAreSlowAndPromptlyOtherwise` |
| Repetition budget | `LeaderThatKeepsListingCommittedBatchesNeedsACertificateForThem` |
| Leader budget | `LeaderThatFillsItsBlocksWithUselessBatchesNeedsACertificateForThem` |
| Fetch fan-out | `CertifiedBlockArrivesInAFewRoundTripsFromTheHonestSigners` |
| Later fetches in slow rounds | `WaitsLongerForTheAuthorWhileRoundsAreSlow` |
| Unexecuted budget | `RequestsThatDoNotExecuteAreLimitedToASustainedRate` |
| Early work budget | `BatchesThatAreNeverListedStopBeingWritten` |
| Inline budget | `LeaderIgnoresOnlyTheSenderOfInvalidRequests` |
| Serving limits | `LimitsTheRelayedBatchesOfOneAuthor` |
| Early writes | `BatchesThatAreNeverListedStopBeingWritten` |
| Sharing on saturation | `SharesChecksAtAnyRateOnceTheCheckersSaturateAndLaterRetriesAlone` |
| Longer wait for claims | `WaitsLongerForClaimsWhileOwnChecksAreSlow` |
| Longer claim period | `WaitsLongerForClaimsWhileOwnChecksAreSlow` |
| Shorter wait once listed | `BlockShortensTheWaitForClaims` |
| Extra checkers | `ChecksMoreBatchesWhilePeersWithholdTheirClaims` |

## Details at release 0.5.0

### The window

The capacity is the recent peak commit rate, whether signatures, execution, disks or links limit it. Without a queue that rate shows
only the load, so the window has three stages:

1. It is fully open while the validator's own requests commit within the *target delay*. A burst or a step in the load refuses nothing.
2. Once one is late or overdue, the validator is *congested*, and the window holds the *tolerated delay*. The capacity counts as at least
   the *usual load*, because at such rates faulty leaders are the likelier cause, and no refusal would speed them up.
3. While clients offer noticeably more than commits, the window narrows to 85% of one target delay, and the excess is refused at once. A
   network that cannot commit the usual load needs long rounds, and keeps up to two and a half.

Narrowing alone causes no first refusal: the backlog must also grow by a quarter. Time in which the chain waits for a proposal is no sign of overload, because
the certificate before it shows that the voters have finished. That time neither narrows the window nor ages the peak, and the window grows by twice the part of it for which the
validator's oldest request has waited, up to 5 s. Two local observations override the stages:

- A backlog at the validator's own signature checkers overrides both the usual load and an earlier peak, which may stem from cheaper requests.
- While one of its batches is overdue, a validator sends its peers a *probe* behind its batches. If at most f answer within 500 ms + 6 U, its uplink is saturated, and the window is full until a probe is answered in time.

So a steady load near the capacity is not refused merely for being slow. The price is that the requests from the first moments of a
sudden overload wait longer: about one target delay for each multiple of the capacity. The delay is an aim, not a bound;
[performance.md](../docs/performance.md) has measurements.

Four rules divide a full window:

- No other author counts for more than the validator's own uncommitted bytes. Each thus gets a max-min fair share, and a flood at
  one validator gets no other's clients refused. A sudden flood by at most f authors, or a [throttled](../docs/unexecuted-requests.md#authors) one, does not count.
- A validator also keeps its own unlisted bytes within its share of the window, because others cannot see batches that queue in its uplink.
- The orders of *small clients* may exceed the window a little, and have a reserve beyond that. A flood from one address thus gets no
  order of the validator's small clients refused.
- Cancels and oracle prices may exceed the window further, and have a *reserve* beyond that. The gateway decides which requests
  get these priorities; see [api.md](../docs/api.md#cancels-and-oracle-prices).
