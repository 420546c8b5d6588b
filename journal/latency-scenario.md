# Batches on wide-area networks

**Problem.** A voter needs 99 batch streams, so at 0.05% loss one is often waiting for a retransmission. And a block listed only 240 KiB without hints, which is less than a wide-area round holds.

**Method.** `furrow-sim latency`, with 100 validators, `three_chain`, terms of 4 and responsive rounds, before votes to all and early proposals. Figures are p50 / p99 in ms at the entry
validator. Each is one seed of 6 to 10 s, so small differences, and p99 with faulty validators, are noise. No run refused an order. Nothing here was measured on real machines.
The ten regions' round trips are cloudping.co's medians between AWS regions, from the copy in `commonwarexyz/monorepo`. The placement is that of Sui's validators in `qkniep/alpenglow`.

| Network; request weight | Before | Nearby fetch | Also earned bytes | Instead a 16-fold common limit |
|---|---|---|---|---|
| Ten regions; 5 | 522 / 753 | 466 / 708 | 463 / 709 | 458 / 703 |
| Four sites; 5 | 571 / 806 | 536 / 746 | 521 / 745 | 518 / 741 |
| Ten regions, 33 crashed; 5 | 1,487 / 2,048 at weight 20 | 1,523 / 2,064 | 1,457 / 2,045 | 1,484 / 1,929 |
| Three sites, 33 crashed; 20 | 259 / 615 | 174 / 421 | 171 / 547 | 192 / 437 |
| Ten regions, 200,000/s; 200 | 646 / 866 | 631 / 849 | 548 / 794 | 546 / 783 |
| Ten regions, 33 withhold and delay batches; 20 | 757 / 1,301 | 626 / 1,168 | 632 / 1,146 | 630 / 1,170 |

Earned bytes gain about as much as the larger common limit, and a faulty author gets them only through requests that execute. On ten regions an order now waits 17 ms for its batch
and 97 ms for a proposal. Half a round is 53 ms of that, and the rest is about the distance to the leader, so further gains need shorter rounds.

**Slow rounds.** A leader charges a slow round to the block's authors, who then need hints. Without that charge, 33 crashed took 1,311 / 1,949 instead of 1,484 / 1,929. It is the leader's only defence
against a batch that no voter got, so it stays, with a tolerance of one round trip unless a distant voter has fetched from the leader. That recovers little of the gain.

**A needless timer.** The first nearby fetch also set its timer on local networks. That moved one seed of the slow-disk test to 7,212 requests/s. Over 18 seeds that test ranged from 6,406 to 9,819 before any change.

**One site.** 20,000/s takes 42 / 86, and 41 / 87 with 33 crashed. A steady 100,000/s takes 50 / 74 and 200,000/s takes 148 / 423. Simulated components do not compete for cores, so these do not explain a real cluster's figures. No route was changed.

**300 validators** on one site take 62 / 86 at the daily load, and 59 / 82 with 99 crashed, over 2 s. No limit had to change. They broadcast, and each receives 3,500 messages a second, against 270 on 100 validators' inline route.
The seal spacing keeps that rate constant in n, at the price of latency.

**1,000 validators** were not run. By the present constants, an author would seal only every 350 ms and send hints every 100 ms, and overdue reports would be 1.5 s apart. Each QC would have 667 signatures, or 43 kB, in every proposal.
They would need collectors that merge a region's requests into one batch and its votes into one message, and aggregate signatures.
