# Validators that stay connected and send nothing

Status: current.

## Problem

On four sites with round trips of up to 215 ms, each silent leader cost a whole view timeout before its demotion. With 33 of them, orders took
2.65 s at p50 and 5.25 s at p99, and only 38% of them were demoted after 40 to 90 s. A crashed leader costs only the view change.

## Options

| Option | Verdict |
|---|---|
| After a view change, skip the validators that signed no recent QC | Rejected. If the 33 faulty validators vote fast, those are the 33 slowest honest ones. One stall would then raise the faulty share of terms from a third to a half. |
| Give such a leader no reserve | Rejected. An honest distant leader needs the reserve when its predecessor withholds a block. |
| Suspect a leader at once if none of its votes has been seen, in a QC or directly | Chosen. Each validator sends its latest vote to all peers once a second, but only from a TC on and while some validator is demoted, so a healthy network pays nothing. |

In the simulator, with 31 validators on those sites, the p99 from 20 to 40 s after the onset is 1,578 ms with ten silent and 1,660 ms with ten crashed.
In the first 20 s it is 4,890 against 2,022 ms, and no order is refused. A first version needed 16 QCs and 4 s without a vote. No QC forms
during a run of silent leaders, so four in a row at the onset stalled the chain for over 5 s, and 35 of 1,000 orders were refused.

A validator that sends those votes and nothing else still costs one view timeout, like one that votes normally and then stalls.

## Distant leaders kept their terms

**Found by** running `FaultyLeaderTest.SilentValidatorsCostLittleMoreThanCrashedOnes` with other seeds: 5 of 12 failed.

**Cause.** I first blamed packet loss, because every vote is needed and one retransmission of 410 ms decides the p99. Without loss, however, 9 of 12 failed, most with 1,125 ms against 885 ms. Silent validators answer heartbeats,
so a distant leader counted them in its round trip to a quorum, and did not hand over. Its rounds took 230 ms instead of 180.

**Fix.** That round trip leaves out absent validators. Without loss, the p99 is now about 885 ms in both cases. It costs one sort of the peers per choice of a successor.

**Test.** `FaultyLeaderTest.SilentValidatorsCostLittleMoreThanCrashedOnesWithoutPacketLoss`, whose scenario fails without the fix.

Two of the 12 seeds with loss still fail. Seed 9 has 1,196 against 942 ms, and passes without loss. Seed 6 has [four silent leaders in a row](bugs/runs-of-stalling-leaders.md#what-remains) within 10 s of the start, when no validator counts as silent yet, and
takes 6 s. Without that grace period it took 4.9 s, but a restarted validator has no vote to broadcast. Ending the period at a validator's first later QC did not help.
